package dev.tollgate.admission;

import dev.tollgate.model.Decision;

/** Tells others' silence from this leader's own deafness, so that a busy leader calls no healthy site unreachable. */
final class StallDetector {
    /** A leader that is kept from its work for this long cannot tell the two apart. */
    private static final long STALL = 250 * Timeline.MILLISECOND;

    private static final long MEMORY = 2 * Timeline.SECOND;

    /** What stays silent through this many reviews, in which others answered promptly, is down however busy the leader. */
    private static final int REVIEWS_UNTIL_DOWN = 20;

    private final Timeline time;
    private final ResourceStates stocks;
    private final TimeoutPolicy timeouts;
    private long reviewedAt;
    private long stalledAt = Timeline.LONG_AGO;
    private int promptEchoes;
    private int lateEchoes;

    StallDetector(LeaderContext term) {
        time = term.time();
        stocks = term.stocks();
        timeouts = term.timeouts();
        reviewedAt = time.now();
    }

    void heard(long roundTrip) {
        if (roundTrip > timeouts.silenceLimit()) {
            lateEchoes++;
        } else {
            promptEchoes++;
        }
    }

    /**
     * If this call is late, or most echoes were, the delay is at this end. A queue counts too: its queries spend there
     * the time that would have let a hiccup pass.
     */
    void review(long period, long queueDelay) {
        if (time.now() - reviewedAt > period + STALL || lateEchoes > promptEchoes || queueDelay > STALL) {
            stalledAt = time.now();
        }
        for (int resource = 0; resource < stocks.count(); resource++) {
            ResourceState stock = stocks.get(resource);
            if (stock.reachable && !stock.ownerSilent) {
                stock.silentReviews = 0;
            } else if (promptEchoes > lateEchoes) {
                stock.silentReviews++;
            }
        }
        reviewedAt = time.now();
        promptEchoes = 0;
        lateEchoes = 0;
    }

    /** Whether a refusal as unreachable may be the fault of this leader's load, and so must not be recorded. */
    boolean doubts(Decision.Rejection unreachable) {
        boolean stalled = time.now() - stalledAt < MEMORY || time.now() - reviewedAt > 2 * STALL;
        return stalled
                && (unreachable.blockedBy().isEmpty()
                        || unreachable.blockedBy().stream()
                                .anyMatch(blocker ->
                                        stocks.named(blocker.resource()).silentReviews < REVIEWS_UNTIL_DOWN));
    }
}
