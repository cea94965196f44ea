package dev.tollgate.admission.state;

import dev.tollgate.ledger.Entry;

/** Moves lease time on through the log. With one tick uncommitted at a time, it never runs faster than real time. */
public final class LeaseClock {
    private static final long PERIOD = 200 * Timeline.MILLISECOND;

    private final Timeline time;
    private final Proposals proposals;
    private long countedTo;
    private boolean uncommitted;

    public LeaseClock(LeaderContext context) {
        time = context.time();
        proposals = context.proposals();
        countedTo = time.now();
    }

    /** A cell in which nothing can run out writes no ticks. */
    public void tickIfDue(boolean needed) {
        long elapsed = time.now() - countedTo;
        if (uncommitted || elapsed < PERIOD) {
            return;
        }
        countedTo = time.now();
        if (needed) {
            uncommitted = true;
            proposals.add(new Entry.Tick(elapsed / Timeline.MILLISECOND), outcome -> uncommitted = false);
        }
    }
}
