package dev.tollgate.replica.raft.peers;

/**
 * Where every machine is short of cores, a live leader falls silent for a second now and then. Deposing it gains nothing, and
 * an election there takes many seconds, which costs leases. So a leader that has lately come back from long silences is
 * given longer. It has no clock.
 */
final class Faltering {
    /** An idle leader's heartbeats are half a second apart. */
    private static final long USUAL_GAP_MS = 550;

    private static final long ALLOWED_FOR_A_GAP = 4;

    /** With the usual timeout, this stays under the silence at which a leader gives up by itself. */
    private static final long MOST_ALLOWANCE_MS = 1300;

    private static final long MEMORY_MS = 10_000;

    private long allowanceMs;
    private long untilMs = Long.MIN_VALUE;

    /** The same leader has been heard again after that long. */
    void heardAfter(long gapMs, long nowMs) {
        if (gapMs > USUAL_GAP_MS) {
            allow(Math.min(MOST_ALLOWANCE_MS, ALLOWED_FOR_A_GAP * (gapMs - USUAL_GAP_MS)), nowMs);
        }
    }

    private synchronized void allow(long moreMs, long nowMs) {
        if (moreMs >= allowanceMs(nowMs)) {
            allowanceMs = moreMs;
            untilMs = nowMs + MEMORY_MS;
        }
    }

    /** How much longer than usual its silence may last. */
    synchronized long allowanceMs(long nowMs) {
        return nowMs < untilMs ? allowanceMs : 0;
    }
}
