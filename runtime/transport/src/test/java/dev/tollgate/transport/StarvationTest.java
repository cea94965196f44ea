package dev.tollgate.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StarvationTest {
    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
            a tenth of a core                | 0.1 | 100   | 20  | 80
            the same, for only a second      | 0.1 | 100   | 10  | 0
            late because it works hard       | 1.9 | 100   | 100 | 0
            a little late, on a loaded host  | 0.1 | 40    | 100 | 0
            one long pause                   | 0.0 | 60000 | 1   | 0
            """)
    void onlyLastingLatenessWithLittleWorkIsStarvation(
            String name, double cores, long sleptMs, int wakes, long stallMs) {
        Starvation starvation = new Starvation();
        starvation.used(cores);
        for (int wake = 0; wake < wakes; wake++) {
            starvation.woke(sleptMs);
        }
        assertThat(starvation.stall()).isEqualTo(stallMs);

        for (int wake = 0; wake < 100; wake++) {
            starvation.woke(Starvation.STEP_MS);
        }
        assertThat(starvation.stall()).isZero();
    }
}
