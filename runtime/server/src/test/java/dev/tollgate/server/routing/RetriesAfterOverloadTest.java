package dev.tollgate.server.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Answer;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One node before a cell that decides two queries a millisecond, 20 ms away. Its clients retry for a minute. */
class RetriesAfterOverloadTest {
    private static final Answer DECIDED = new Answer.Unknown("q");
    private static final int PEAK_PER_MS = 2;
    private static final int PATH_MS = 20;
    private static final int SURGE_ENDS_MS = 25_000;

    private record Call(String id, long firstSentMs, long atMs, boolean retry) {}

    private final Throttle throttle = new Throttle();
    private final Queue<Call> atTheCell = new ArrayDeque<>();
    private final Queue<Call> due = new PriorityQueue<>(Comparator.comparingLong(Call::atMs));
    private long longestLateWaitMs;
    private int lateRefusals;
    private int decidedLate;
    private int sentLate;

    @Test
    void newQueriesWaitAsUsualFiveSecondsAfterTenTimesThePeak() {
        play(new RecentIds(16 << 20));

        assertThat(lateRefusals).isZero();
        assertThat(longestLateWaitMs).isLessThan(PATH_MS + 100);
    }

    @Test
    void theOldRetriesUseMostOfWhatNewQueriesLeave() {
        play(new RecentIds(16 << 20));

        assertThat(decidedLate).isGreaterThan(10_000 * PEAK_PER_MS * 8 / 10);
    }

    @Test
    void theOldRetriesComeFarLessOftenThanOnceASecond() {
        play(new RecentIds(16 << 20));

        assertThat(sentLate / 10).isLessThan(due.size() / 4);
    }

    @Test
    void aNodeThatCannotTellRetriesStaysOverloaded() {
        play(new RecentIds(Integer.BYTES));

        assertThat(lateRefusals).isGreaterThan(5000);
    }

    @Test
    void theRetriesOfAShortOutageAreTakenLikeNewQueries() {
        assertThat(IntStream.range(0, 2 * Throttle.ALWAYS_OPEN).map(query -> throttle.refused(true, 0)))
                .containsOnly(1);

        assertThat(IntStream.range(0, Throttle.ALWAYS_OPEN)).allMatch(query -> throttle.enterAsRetry("t", 1000));
    }

    @Test
    void anOutageBelowThePeakMakesNoRetryYieldHoweverOftenItIsRefused() {
        int peakPerS = 1000 * PEAK_PER_MS;
        RetryWindow window = new RetryWindow();
        window.review(PATH_MS, peakPerS);
        IntStream.range(0, Throttle.ALWAYS_OPEN).forEach(retry -> window.enter());

        for (int query = 0; query < 10 * peakPerS; query++) {
            long ms = Math.round(query / (0.7 * PEAK_PER_MS));
            window.refused(false, ms);
            for (int earlierSecond = 0; earlierSecond < ms / 1000; earlierSecond++) {
                assertThat(window.refused(true, ms)).isOne();
            }
            assertThat(window.hasRoom(ms)).isTrue();
        }
    }

    @Test
    void aLightTenantsRetryDoesNotWaitForAHeavyOnes() {
        IntStream.range(0, 10_000).forEach(query -> throttle.refused(false, 0));
        while (throttle.enterAsRetry("flood", 0)) {}

        assertThat(throttle.enterAsRetry("light", 0)).isTrue();
    }

    @Test
    void noNewIdPassesForARefusedOneInAFullTable() {
        RecentIds refused = new RecentIds(4096);
        IntStream.range(0, 100_000).forEach(id -> refused.add("q" + id + "@fra", 0));

        assertThat(IntStream.range(100_000, 1_100_000).filter(id -> refused.contains("q" + id + "@fra", 0)))
                .isEmpty();
        assertThat(refused.contains("q99999@fra", 0)).isTrue();
        assertThat(refused.contains("q99999@fra", 600_000)).isFalse();
    }

    /** The figures are of the 10 s that begin 5 s after the surge. */
    private void play(RecentIds refused) {
        long lateMs = SURGE_ENDS_MS + 5000;
        for (long ms = 0; ms < lateMs + 10_000; ms++) {
            for (int fresh = ms >= 5000 && ms < SURGE_ENDS_MS ? 10 * PEAK_PER_MS : PEAK_PER_MS / 2;
                    fresh > 0;
                    fresh--) {
                due.add(new Call("q" + ms + "." + fresh, ms, ms, false));
            }
            while (!due.isEmpty() && due.element().atMs <= ms) {
                Call call = due.remove();
                sentLate += ms >= lateMs ? 1 : 0;
                lateRefusals += !send(call, refused, ms) && call.firstSentMs >= lateMs ? 1 : 0;
            }
            for (int answer = 0;
                    answer < PEAK_PER_MS && !atTheCell.isEmpty() && atTheCell.element().atMs + PATH_MS <= ms;
                    answer++) {
                Call call = atTheCell.remove();
                if (call.retry) {
                    throttle.leaveAsRetry("t", DECIDED, call.atMs, ms);
                } else {
                    throttle.leave("t", DECIDED, call.atMs, ms);
                }
                decidedLate += ms >= lateMs ? 1 : 0;
                longestLateWaitMs = Math.max(longestLateWaitMs, call.firstSentMs >= lateMs ? ms - call.firstSentMs : 0);
            }
        }
    }

    private boolean send(Call call, RecentIds refused, long ms) {
        boolean retry = refused.contains(call.id, ms);
        if (retry ? throttle.enterAsRetry("t", ms) : throttle.enter("t", ms)) {
            return atTheCell.add(new Call(call.id, call.firstSentMs, ms, retry));
        }
        refused.add(call.id, ms);
        long againMs = ms + 1000L * throttle.refused(retry, ms);
        if (againMs < call.firstSentMs + 60_000) {
            due.add(new Call(call.id, call.firstSentMs, againMs, true));
        }
        return false;
    }
}
