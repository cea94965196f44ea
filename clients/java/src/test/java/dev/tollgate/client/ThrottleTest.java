package dev.tollgate.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.Placement;
import dev.tollgate.model.Speed;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ThrottleTest {
    private static final long S = 1_000_000;
    private static final Speed FULL = new Speed("q", 1, 0.25, Map.of("a", 8.0, "b", 4.0), null, 2);

    private static Throttle throttle(double floor) {
        Placement placement = new Placement(
                List.of(
                        new Placement.Part(0, 1, "a", List.of("a"), List.of()),
                        new Placement.Part(1, 1, "b", List.of("b"), List.of())),
                new Placement.Reserved(floor == 0 ? Map.of() : Map.of("a", 2000L, "b", 1000L), Map.of()),
                0,
                floor,
                new Placement.Deadline(20, 1, 10));
        return new Throttle("q", placement, 0, 2 * S);
    }

    @Test
    void withNoAnswerItHasWhatIsReservedAtEachSite() {
        assertThat(throttle(0.25).speed(3 * S).cores()).isEqualTo(Map.of("a", 2.0, "b", 1.0));
        assertThat(throttle(0).speed(3 * S).cores()).isEqualTo(Map.of("a", 0.0, "b", 0.0));
    }

    @Test
    void anAnswerHoldsFromWhenItWasAskedFor() {
        Throttle throttle = throttle(0.25);
        throttle.accept(FULL, 3 * S, 4 * S);
        assertThat(throttle.speed(5 * S - 1).speed()).isEqualTo(1);
        assertThat(throttle.speed(5 * S).speed()).isEqualTo(0.25);
        throttle.accept(FULL, 5 * S, 7 * S);
        assertThat(throttle.speed(7 * S).speed()).isEqualTo(0.25);
    }

    @Test
    void workCountsAtTheFloorFromWhenTheAnswerEndedThoughNobodyLooked() {
        Throttle throttle = throttle(0.25);
        throttle.accept(FULL, 6 * S, 6 * S);
        assertThat(throttle.doneS(16 * S)).isEqualTo(4 * 0.25 + 2 + 8 * 0.25);
    }

    @Test
    void theAlarmOfAnOlderAnswerLeavesANewerOne() {
        Throttle throttle = throttle(0.25);
        throttle.accept(FULL, 2 * S, 2 * S);
        throttle.accept(FULL, 3 * S, 3 * S);
        throttle.endAnswer(4 * S, 4 * S);
        assertThat(throttle.speed(4 * S).speed()).isEqualTo(1);
    }

    @Test
    void theDeadlineCountsFromTheSubmitAndOnlyWithNoFloor() {
        assertThat(throttle(0).isHopeless(10 * S)).isFalse();
        assertThat(throttle(0).isHopeless(11 * S)).isTrue();
        assertThat(throttle(0.25).isHopeless(100 * S)).isFalse();
    }
}
