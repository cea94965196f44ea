package dev.tollgate.admission.scheduling;

import dev.tollgate.admission.state.ResourceState;
import dev.tollgate.admission.state.ResourceStates;
import dev.tollgate.admission.state.Timeline;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Reasons;
import dev.tollgate.model.RoundTrips;

/**
 * Every deadline in a query's life. Only progress rests on them, never a promise.
 *
 * <p>There is one budget. From the end of its {@code max_wait_s}, a query has {@link #SECURING_TIME} for its plans,
 * probes and loans. Each further reason to wait is shorter than that, and comes out of it.
 */
public final class TimeoutPolicy {
    /** With the client's trip and the commit, a decision then comes within 2 s of {@code max_wait_s}. */
    public static final long SECURING_TIME = 1500 * Timeline.MILLISECOND;

    /** Lets a hiccup pass before anything is refused as unreachable. */
    public static final long GRACE = Timeline.SECOND;

    /** Clients take up to this long to find a new leader, with the completions that piled up during the election. */
    public static final long SETTLING = 800 * Timeline.MILLISECOND;

    /** The longest wait for news of a release in another cell. */
    public static final long LONGEST_NEWS_WAIT = 750 * Timeline.MILLISECOND;

    /** A resource that was found full this recently is believed at once, so that overload makes nobody wait. */
    private static final long BELIEVED_FULL = 20 * Timeline.SECOND;

    /** A silent cell is most likely electing, and is back within this time. */
    private static final long ELECTION = 2500 * Timeline.MILLISECOND;

    private static final long SHORTEST_SILENCE = 500 * Timeline.MILLISECOND;
    private static final int MAX_FAILED_PLANS = 4;

    private final Timeline time;
    private final ResourceStates states;
    private final long settledAt;
    private long silenceLimit;
    private long hopeEndsAt = Timeline.LONG_AGO;

    public TimeoutPolicy(ResourceStates states, Timeline time) {
        this.time = time;
        this.states = states;
        settledAt = states.books().liveLeases() > 0 ? time.now() + SETTLING : Timeline.LONG_AGO;
        takeUp(states.estate());
    }

    /** Twice the longest round trip leaves room for a detour. */
    public void takeUp(Estate estate) {
        double longestMs = new RoundTrips(estate.topology()).longestMillis();
        silenceLimit = Math.max(SHORTEST_SILENCE, (long) ((2 * longestMs + 100) * Timeline.MILLISECOND));
    }

    /** Something that has said nothing for this long is planned around. */
    public long silenceLimit() {
        return silenceLimit;
    }

    public void siteOrLinkFellSilent() {
        hopeEndsAt = Math.max(hopeEndsAt, time.now() + GRACE);
    }

    public void cellFellSilent() {
        hopeEndsAt = time.now() + ELECTION;
    }

    /** Time in the leader's queue is not the query's fault, and is not taken from it. */
    long deadlineOf(Attempt attempt) {
        return Math.max(attempt.waitsUntil, time.now()) + SECURING_TIME;
    }

    /** For the booking that is being made. A query that stood in line past its deadline still has time for one probe. */
    long timeToSecure(Attempt attempt) {
        long least = attempt.failedPlans == 0 ? silenceLimit : 0;
        return Math.min(SECURING_TIME, Math.max(attempt.deadline - time.now(), least));
    }

    boolean mayPlanAgain(Attempt attempt) {
        return attempt.failedPlans < MAX_FAILED_PLANS && time.now() < attempt.deadline;
    }

    /** When the refusal becomes final. Until then the query waits. */
    long finalAt(Attempt attempt, Decision.Rejection refusal) {
        if (!refusal.retryable()) {
            return Timeline.LONG_AGO;
        }
        long until = refusal.reason().equals(Reasons.UNREACHABLE)
                ? Math.min(hopeEndsAt, attempt.waitsUntil + GRACE)
                : Math.max(settledAt, newsAwaitedUntil(attempt, refusal));
        until = Math.max(until, attempt.waitsUntil);
        // The arrival stamp may run a little ahead of the clock, and that is no reason to wait.
        return until > attempt.arrivedAt ? until : Timeline.LONG_AGO;
    }

    /** The query that doubted a full resource was right, so the next may doubt it too. */
    void foundRoom(Attempt attempt) {
        if (attempt.waits > 0) {
            for (int resource = 0; resource < states.count() && !attempt.mayWait(); resource++) {
                if (states.get(resource).doubtedBy == attempt.arrivedAt) {
                    states.get(resource).foundFullAt = Timeline.LONG_AGO;
                }
            }
        }
    }

    /** Room that another cell has just released still looks taken. The first query to find it so waits for the news. */
    private long newsAwaitedUntil(Attempt attempt, Decision.Rejection refusal) {
        if (!refusal.reason().equals(Reasons.NO_CAPACITY)) {
            return Timeline.LONG_AGO;
        }
        boolean doubts = false;
        for (Decision.Blocker blocker : refusal.blockedBy()) {
            ResourceState state = states.named(blocker.resource());
            if (state.usedByOthers > 0 && time.now() - state.foundFullAt > BELIEVED_FULL) {
                state.doubtedBy = attempt.arrivedAt;
            }
            state.foundFullAt = time.now();
            doubts |= state.doubtedBy == attempt.arrivedAt;
        }
        return doubts ? attempt.arrivedAt + Math.min(LONGEST_NEWS_WAIT, silenceLimit) : Timeline.LONG_AGO;
    }
}
