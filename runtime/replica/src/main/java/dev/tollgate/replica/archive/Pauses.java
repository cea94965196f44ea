package dev.tollgate.replica.archive;

/**
 * A cell can be restored while its replicas are frozen, and they would wake to renew leases whose room has been given
 * away. So after a pause, a replica is in doubt until it has looked for the restore's mark. Times are monotonic.
 */
final class Pauses {
    /** A restore takes longer, since it waits for the cell to answer, and then starts another. */
    private static final long SHORTEST_MS = 2000;
    /** A cell whose store is down must still go on. */
    private static final long LONGEST_DOUBT_MS = 5000;

    private volatile long awakeAtMs;
    private volatile long doubtsUntilMs = Long.MIN_VALUE;
    private long wokeAtMs = Long.MIN_VALUE;

    Pauses(long nowMs) {
        awakeAtMs = nowMs;
    }

    /** Call it several times a second, from a thread that never waits for the store. */
    synchronized void awake(long nowMs) {
        if (nowMs - awakeAtMs >= SHORTEST_MS) {
            wokeAtMs = nowMs;
            doubtsUntilMs = nowMs + LONGEST_DOUBT_MS;
        }
        awakeAtMs = nowMs;
    }

    /** A look that began before the pause proves nothing, however late its answer is read. */
    synchronized void looked(long beganMs) {
        if (beganMs >= wokeAtMs) {
            doubtsUntilMs = Long.MIN_VALUE;
        }
    }

    /** A request may be the first to wake. */
    boolean inDoubt(long nowMs) {
        return nowMs - awakeAtMs >= SHORTEST_MS || nowMs < doubtsUntilMs;
    }
}
