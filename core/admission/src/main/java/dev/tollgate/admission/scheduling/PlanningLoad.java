package dev.tollgate.admission.scheduling;

import dev.tollgate.admission.Outbox;
import dev.tollgate.admission.state.Timeline;

/**
 * Chooses whether the leader plans by itself. That is quickest while queries are few. Once they would take too much of its
 * thread, it hands all of them to the planner threads, in rounds.
 */
final class PlanningLoad {
    private static final long MEMORY = 200 * Timeline.MILLISECOND;

    /** A round begins with a copy of the room, which may take this part of the leader's time. */
    private static final int PAUSE_PER_BEGINNING = 30;

    private static final long LONGEST_PAUSE = 4 * Timeline.MILLISECOND;

    /** A thread is not worth waking for less work. */
    private static final long LEAST_WORK = 300;

    private static final double PLANS_REMEMBERED = 64;

    private final Timeline time;
    private final Outbox outbox;
    /** The planning time of about the last {@link #MEMORY}, on all threads. */
    private double recent;

    private double usual;
    private long fadedAt;
    private long nextRound = Timeline.LONG_AGO;

    PlanningLoad(Timeline time, Outbox outbox) {
        this.time = time;
        this.outbox = outbox;
        fadedAt = time.now();
    }

    void planned(long took) {
        recent += (double) took;
        usual += (took - usual) / PLANS_REMEMBERED;
    }

    boolean handsOver() {
        recent *= Math.max(0, 1 - (double) (time.now() - fadedAt) / MEMORY);
        fadedAt = time.now();
        return recent >= outbox.mostOwnPlanning() * MEMORY;
    }

    /** How many threads to wake for a round, so that it is ready well within a beat. */
    int threadsFor(int queries, long beat) {
        return usual == 0 ? Drafts.PLANNERS : 1 + (int) (queries * usual / Math.max(LEAST_WORK, 2 * beat / 3));
    }

    /** Beginning a round has taken the leader so long. The next is at least a beat later. */
    void began(long took, long beat) {
        nextRound = time.now() + Math.max(beat, Math.min(LONGEST_PAUSE, PAUSE_PER_BEGINNING * took));
    }

    /** Until then new queries gather, unless they are a crowd already. */
    long nextRound() {
        return nextRound;
    }
}
