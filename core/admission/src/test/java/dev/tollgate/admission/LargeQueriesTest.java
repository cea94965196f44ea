package dev.tollgate.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.tollgate.model.Input;
import dev.tollgate.model.Query;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LargeQueriesTest {
    @ParameterizedTest
    @CsvSource({
        // times the mean work, max_wait_s, seconds waited, threshold
        "1, 300, 300, 1",
        "20, 300, 240, 1",
        "20, 300, 270, 2",
        "20, 300, 300, 5",
        "20, 300, 400, 5",
        "20, 120, 120, 2",
        "20, 1, 1, 1",
        "100, 300, 300, 1"
    })
    void onlyALargeQueryGainsAndOnlyLateInALongWait(double size, double maxWaitS, long waitedS, double threshold) {
        LargeQueries large = new LargeQueries();
        IntStream.range(0, 100).forEach(i -> large.arrived(waiting(1, 0)));

        assertThat(large.thresholdOf(waiting(size, maxWaitS), waitedS * Timeline.SECOND))
                .isCloseTo(threshold, within(0.001));
    }

    private static Attempt waiting(double cores, double maxWaitS) {
        Attempt attempt =
                new Attempt(Query.of("q", 10, List.of(Input.of(List.of("a"), 0, cores))), 1, maxWaitS, 0, false);
        attempt.expectedS = 10;
        attempt.waits = 1;
        return attempt;
    }
}
