package dev.tollgate.server.routing;

import dev.tollgate.transport.Monotonic;

/**
 * How long a request may take, on the {@link Monotonic} clock.
 *
 * @param sinceMs when its caller first asked, which for a repeated submit is before this request
 * @param pendingAtMs when a query that still waits is answered as pending
 * @param giveUpAtMs when this node stops looking for an answer. It is later, since "pending" needs time to travel.
 */
public record Deadline(long sinceMs, long pendingAtMs, long giveUpAtMs) {
    private static final long GRACE_MS = 1000;
    private static final long SHORTEST_MS = 2000;

    public static Deadline after(long timeoutMs) {
        long now = Monotonic.millis();
        return new Deadline(now, now + timeoutMs, now + Math.max(SHORTEST_MS, timeoutMs + GRACE_MS));
    }

    public Deadline since(long firstAskedAtMs) {
        return firstAskedAtMs < sinceMs ? new Deadline(firstAskedAtMs, pendingAtMs, giveUpAtMs) : this;
    }

    public long waitedMs() {
        return Monotonic.millis() - sinceMs;
    }

    public long remainingMs() {
        return Math.max(0, pendingAtMs - Monotonic.millis());
    }

    public boolean passed() {
        return Monotonic.millis() >= giveUpAtMs;
    }
}
