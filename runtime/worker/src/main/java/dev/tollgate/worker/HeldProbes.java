package dev.tollgate.worker;

import dev.tollgate.transport.Monotonic;
import io.vertx.core.Vertx;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Holds a probe's answer back while the agent cannot count its healthy cores. That is so for a moment after each
 * heartbeat, and dropping the probe would cost its queries a whole retry. Any thread may call it.
 */
public final class HeldProbes {
    private static final long RETRY_MS = 1;

    /** By then the leader has sent another. */
    private static final long LONGEST_HOLD_MS = 500;

    private static final int MOST_HELD = 10_000;

    private record Held(Consumer<SiteHealth.Count> answer, long sinceMs) {}

    private final Vertx vertx;
    private final Supplier<Optional<SiteHealth.Count>> health;
    private final Deque<Held> held = new ArrayDeque<>();
    private boolean retryDue;

    public HeldProbes(Vertx vertx, Supplier<Optional<SiteHealth.Count>> health) {
        this.vertx = vertx;
        this.health = health;
    }

    /** Gives {@code answer} a count that was taken after this call, or never calls it. */
    public synchronized void answer(Consumer<SiteHealth.Count> answer) {
        held.add(new Held(answer, Monotonic.millis()));
        answerAll();
    }

    private synchronized void retry() {
        retryDue = false;
        answerAll();
    }

    private void answerAll() {
        Optional<SiteHealth.Count> healthy = health.get();
        while (healthy.isPresent() && !held.isEmpty()) {
            held.remove().answer.accept(healthy.get());
        }
        long staleMs = Monotonic.millis() - LONGEST_HOLD_MS;
        while (!held.isEmpty() && (held.size() > MOST_HELD || held.element().sinceMs < staleMs)) {
            held.remove();
        }
        if (!held.isEmpty() && !retryDue) {
            retryDue = true;
            vertx.setTimer(RETRY_MS, timer -> retry());
        }
    }
}
