package dev.tollgate.admission;

import dev.tollgate.ledger.LedgerView;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Estate;
import dev.tollgate.model.RoundTrips;

/** How long silence is put up with. Only progress rests on these, never a promise. */
final class Patience {
    /** Lets a hiccup pass before anything is refused as unreachable. No query waits longer than this for it. */
    private static final long GRACE = Timeline.SECOND;

    /** A silent cell is most likely electing, and is back within this time. */
    private static final long ELECTION = 2500 * Timeline.MILLISECOND;

    /** A leader that is kept from its work for this long cannot tell others' silence from its own deafness. */
    private static final long STALL = 250 * Timeline.MILLISECOND;

    private static final long STRAIN_MEMORY = 2 * Timeline.SECOND;

    /** What stays silent through this many reviews, in which others answered promptly, is down however busy the leader. */
    private static final int REVIEWS_UNTIL_DOWN = 20;

    /** Clients take up to this long to find a new leader, with the completions that piled up during the election. */
    private static final long SETTLING = 800 * Timeline.MILLISECOND;

    private final Timeline time;
    private final long settledAt;
    private long limit;
    private long reviewedAt;
    private long strainedAt = Timeline.LONG_AGO;
    private int promptEchoes;
    private int lateEchoes;
    private long hopeEndsAt = Timeline.LONG_AGO;

    Patience(LedgerView opening, Timeline time) {
        this.time = time;
        reviewedAt = time.now();
        settledAt = opening.liveLeases() > 0 ? time.now() + SETTLING : Timeline.LONG_AGO;
        takeUp(opening.estate());
    }

    /** Twice the longest round trip leaves room for a detour. */
    void takeUp(Estate estate) {
        double longestMs = new RoundTrips(estate.topology()).longestMillis();
        limit = (long) (Math.max(500, 2 * longestMs + 100) * Timeline.MILLISECOND);
    }

    /** Something that has said nothing for this long is planned around. */
    long limit() {
        return limit;
    }

    void heard(long roundTrip) {
        if (roundTrip > limit) {
            lateEchoes++;
        } else {
            promptEchoes++;
        }
    }

    /**
     * If this call is late, or most echoes were, the delay is at this end. A queue is strain too: its queries spend
     * there the time that would have let a hiccup pass.
     */
    void review(long period, long queueDelay, ResourceStates stocks) {
        if (time.now() - reviewedAt > period + STALL || lateEchoes > promptEchoes || queueDelay > STALL) {
            strainedAt = time.now();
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
    boolean doubts(Decision.Rejection unreachable, ResourceStates stocks) {
        boolean strained = time.now() - strainedAt < STRAIN_MEMORY || time.now() - reviewedAt > 2 * STALL;
        return strained
                && (unreachable.blockedBy().isEmpty()
                        || unreachable.blockedBy().stream()
                                .anyMatch(blocker ->
                                        stocks.named(blocker.resource()).silentReviews < REVIEWS_UNTIL_DOWN));
    }

    void siteOrLinkFellSilent() {
        hopeEndsAt = Math.max(hopeEndsAt, time.now() + GRACE);
    }

    /** What fell silent may be a whole cell. */
    void somethingFellSilent() {
        hopeEndsAt = time.now() + ELECTION;
    }

    /** A new leader refuses nothing for want of room until it knows what is free. */
    long waitForRoomUntil(Attempt attempt) {
        return Math.max(attempt.waitsUntil, settledAt);
    }

    /** Until when a query that only unreachable things refuse should wait for them to come back. */
    long waitForRecoveryUntil(Attempt attempt) {
        return Math.max(attempt.waitsUntil, Math.min(hopeEndsAt, attempt.waitsUntil + GRACE));
    }
}
