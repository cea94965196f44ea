package dev.tollgate.admission.state;

import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.ledger.ClockReading;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AgentClocksTest {
    private final Timeline time = new Timeline(1000);
    private final AgentClocks clocks = new AgentClocks(time);

    /** A probe was sent at 900 by this leader's clock, and found clock 7 at 5,000. */
    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "it counts from the probe and not from its echo, 7, 4700, 600",
        "long before this leader began, 7, 0, -4100",
        "an agent that has been restarted tells nothing, 8, 4700, ",
        "nor does a clock that went back, 7, 5001, "
    })
    void anEarlierLeadersReadingIsDatedNoLaterThanItWasTaken(String name, long clock, long micros, Long expected) {
        clocks.heard(new ClockReading(7, 5000), 900);
        assertThat(clocks.timeOf(List.of(new ClockReading(clock, micros))))
                .isEqualTo(requireNonNullElse(expected, Timeline.LONG_AGO));
    }

    @Test
    void onlyTheNearestAgentsThatStillAnswerAreWitnesses() {
        clocks.heard(new ClockReading(99, 0), 1000);
        time.moveTo(3 * Timeline.SECOND);
        IntStream.range(0, 20).forEach(agent -> clocks.heard(new ClockReading(agent, 0), time.now() - 20 + agent));
        assertThat(clocks.readings())
                .extracting(ClockReading::clock)
                .containsExactly(19L, 18L, 17L, 16L, 15L, 14L, 13L, 12L);
    }
}
