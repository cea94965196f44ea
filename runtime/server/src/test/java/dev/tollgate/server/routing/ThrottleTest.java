package dev.tollgate.server.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Answer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ThrottleTest {
    private static final Answer DECIDED = new Answer.Unknown("q");

    private final Throttle throttle = new Throttle();

    @Test
    void takesALargeBatchWhole() {
        assertThat(IntStream.range(0, 10_000).allMatch(op -> throttle.enter("t", op / 20)))
                .isTrue();
    }

    @Test
    void keepsACellBusyAndItsQueueShortAtThreeTimesItsRate() {
        Queue<Long> open = new ArrayDeque<>();
        int decided = 0;
        long longestLateWaitMs = 0;
        for (long ms = 0; ms < 10_000; ms++) {
            for (int offer = 0; offer < 6; offer++) {
                if (throttle.enter("t", ms)) {
                    open.add(ms);
                }
            }
            for (int answer = 0; answer < 2 && !open.isEmpty(); answer++, decided++) {
                longestLateWaitMs = ms < 5000 ? 0 : Math.max(longestLateWaitMs, ms - open.element());
                throttle.leave("t", DECIDED, open.remove(), ms);
            }
        }

        assertThat(decided).isEqualTo(20_000);
        assertThat(open).hasSizeLessThanOrEqualTo(2000);
        assertThat(longestLateWaitMs).isLessThan(500);
    }

    @Test
    void refusesNothingOnceUnderWayIfAnswersAreSlowWithoutAQueue() {
        for (int quickest : new int[] {10, 600}) {
            Throttle fresh = new Throttle();
            Map<Long, List<Long>> enteredByAnswer = new HashMap<>();
            for (long ms = 0; ms < 10_000; ms++) {
                for (int waitMs : new int[] {quickest, 650, 650, 650, 650}) {
                    boolean entered = fresh.enter("t", ms);
                    assertThat(entered || ms < 3000).isTrue();
                    if (entered) {
                        enteredByAnswer
                                .computeIfAbsent(ms + waitMs, due -> new ArrayList<>())
                                .add(ms);
                    }
                }
                for (long enteredMs : enteredByAnswer.getOrDefault(ms, List.of())) {
                    fresh.leave("t", DECIDED, enteredMs, ms);
                }
            }
        }
    }

    @Test
    void heedsALeadersRefusalForAMoment() {
        IntStream.rangeClosed(0, Throttle.ALWAYS_OPEN).forEach(op -> throttle.enter("t", 0));
        throttle.leave("t", Answer.OVERLOADED, 0, 5);

        assertThat(throttle.enter("t", 6)).isFalse();
        assertThat(throttle.enter("t", 100)).isTrue();
    }

    @Test
    void refusesOnlyTheTenantsThatHaveMuchOpen() {
        IntStream.range(0, 1000).forEach(op -> throttle.enter("flood" + op % 2, 0));
        throttle.leave("flood0", Answer.OVERLOADED, 0, 5);

        assertThat(IntStream.range(0, 50)).allMatch(op -> throttle.enter("light", 6));
        assertThat(throttle.enter("flood0", 6)).isFalse();
        assertThat(throttle.enter("flood1", 6)).isFalse();
    }

    @Test
    void refusesNoLightTenantWhoseQueriesPileUpInAStall() {
        IntStream.rangeClosed(0, Throttle.ALWAYS_OPEN).forEach(op -> throttle.enter("flood", 0));

        assertThat(IntStream.range(0, Throttle.ALWAYS_OPEN)).allMatch(op -> throttle.enter("light", 40L * op));
        assertThat(throttle.enter("flood", 8000)).isFalse();
    }

    @Test
    void holdsBackAFloodsRetriesButNotALightTenants() {
        IntStream.range(0, 100 * Throttle.ALWAYS_OPEN).forEach(op -> throttle.refused(false, 0));
        IntStream.range(0, 100).forEach(op -> throttle.enter("flood", 0));

        assertThat(IntStream.range(0, 50).filter(op -> throttle.enterAsRetry("flood", 1)))
                .hasSize(8);
        assertThat(IntStream.range(0, 20)).allMatch(op -> throttle.enterAsRetry("light", 1));
    }

    @Test
    void keepsTheQueueShortThoughEachQueryOfAFloodHasATenantOfItsOwn() {
        Queue<Map.Entry<String, Long>> open = new ArrayDeque<>();
        for (long ms = 0; ms < 30_000; ms++) {
            for (int offer = 0; offer < 20; offer++) {
                String tenant = ms + "." + offer;
                if (throttle.enter(tenant, ms)) {
                    open.add(Map.entry(tenant, ms));
                }
            }
            for (int answer = 0; answer < 2; answer++) {
                throttle.leave(open.element().getKey(), DECIDED, open.remove().getValue(), ms);
            }
        }

        assertThat(open).hasSizeLessThanOrEqualTo(2000);
    }

    @Test
    void holdsBackTheRetriesOfAFloodUnderManyNames() {
        IntStream.range(0, 100 * Throttle.ALWAYS_OPEN).forEach(op -> throttle.refused(false, 0));

        assertThat(IntStream.range(0, 1000).filter(op -> throttle.enterAsRetry("flood" + op, 1)))
                .hasSize(40);
    }

    @Test
    void sparesALeaderTheTenantThatItRefusesHoweverLittleIsOpen() {
        throttle.enter("flood", 0);
        throttle.leave("flood", Answer.OVERLOADED, 0, 5);

        assertThat(throttle.enter("flood", 50)).isFalse();
        assertThat(throttle.enter("light", 50)).isTrue();
        assertThat(throttle.enter("flood", 100)).isTrue();
    }

    @Test
    void refusesAFloodUnderManyNames() {
        assertThat(IntStream.range(0, 2000).filter(op -> throttle.enter("flood" + op % 50, 10L * op)))
                .hasSize(1001);
    }
}
