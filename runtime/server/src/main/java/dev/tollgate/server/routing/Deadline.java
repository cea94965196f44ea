package dev.tollgate.server.routing;

import dev.tollgate.transport.Monotonic;
import java.util.function.BooleanSupplier;

/**
 * How long a request may take, on the {@link Monotonic} clock.
 *
 * @param pendingAtMs when a query that still waits is answered as pending
 * @param giveUpAtMs when this node stops looking for an answer. It is later, since "pending" needs time to travel.
 * @param hungUp whether the caller has closed its connection. Any thread may ask.
 */
public record Deadline(long pendingAtMs, long giveUpAtMs, BooleanSupplier hungUp) {
    private static final long GRACE_MS = 1000;
    private static final long SHORTEST_MS = 1800;
    private static final long LAST_STEP_MS = 100;

    public static Deadline after(long timeoutMs) {
        return after(timeoutMs, () -> false);
    }

    public static Deadline after(long timeoutMs, BooleanSupplier hungUp) {
        long now = Monotonic.millis();
        return new Deadline(now + timeoutMs, now + Math.max(SHORTEST_MS, timeoutMs + GRACE_MS), hungUp);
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
