package dev.tollgate.relay;

/** Whether this process has just stood still. It reads no clock, and any thread may use it. */
final class Pauses {
    static final long TICK_MS = 100;

    private static final long LEAST_MS = 1000;

    /** Time enough to see all that readers did meanwhile. */
    private static final long REMEMBERED_MS = 2000;

    private long tickedAtMs;
    private long recentUntilMs = Long.MIN_VALUE;

    Pauses(long nowMs) {
        tickedAtMs = nowMs;
    }

    /** Call it every {@link #TICK_MS} too. */
    synchronized boolean hasJustEnded(long nowMs) {
        if (nowMs - tickedAtMs >= LEAST_MS) {
            recentUntilMs = nowMs + REMEMBERED_MS;
        }
        tickedAtMs = nowMs;
        return nowMs < recentUntilMs;
    }
}
