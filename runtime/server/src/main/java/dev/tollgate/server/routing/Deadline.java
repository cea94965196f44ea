package dev.tollgate.server.routing;

import dev.tollgate.transport.Monotonic;

/**
 * How long a request may take, on the {@link Monotonic} clock.
 *
 * @param pendingAtMs when a query that still waits is answered as pending
 * @param giveUpAtMs when this node stops looking for an answer. It is later, since "pending" needs time to travel.
 */
public record Deadline(long pendingAtMs, long giveUpAtMs) {
    private static final long GRACE_MS = 1000;
    private static final long SHORTEST_MS = 1800;
    private static final long LAST_STEP_MS = 100;

    public static Deadline after(long timeoutMs) {
        long now = Monotonic.millis();
        return new Deadline(now + timeoutMs, now + Math.max(SHORTEST_MS, timeoutMs + GRACE_MS));
    }

    public long remainingMs() {
        return Math.max(0, pendingAtMs - Monotonic.millis());
    }

    /** For work of several steps: how long until the caller must hear, which leaves the last step time to give up. */
    public long lastMomentInMs() {
        return Math.max(giveUpAtMs + LAST_STEP_MS, pendingAtMs + SHORTEST_MS + LAST_STEP_MS) - Monotonic.millis();
    }

    public boolean passed() {
        return Monotonic.millis() >= giveUpAtMs;
    }
}
