package dev.tollgate.server.usage;

/**
 * How long the background rests after its work. It may have a quarter of a core, which keeps up with about {@link #BUSY_EVENTS}
 * a second. A cell that logs more needs its cores for the queries, so then it has a twentieth, and catches up later.
 */
final class Rests {
    static final long BUSY_EVENTS = 30_000;

    private static final int USUAL = 3;
    private static final int WHILE_BUSY = 19;
    private static final long SECOND_NANOS = 1_000_000_000;

    private long countedNanos;
    private long countedSeq = Long.MAX_VALUE;
    private boolean busy;

    Rests(long nowNanos) {
        countedNanos = nowNanos - SECOND_NANOS;
    }

    /** @param lastSeq that of the cell's latest event */
    long nanosAfter(long workNanos, long lastSeq, long nowNanos) {
        long passedNanos = nowNanos - countedNanos;
        if (passedNanos >= SECOND_NANOS) {
            busy = lastSeq - countedSeq > (double) BUSY_EVENTS * passedNanos / SECOND_NANOS;
            countedSeq = lastSeq;
            countedNanos = nowNanos;
        }
        return workNanos * (busy ? WHILE_BUSY : USUAL);
    }
}
