package dev.tollgate.relay;

import dev.tollgate.transport.Monotonic;
import io.vertx.core.Future;
import java.util.function.Function;

/** A question that is put to the cluster again and again, but never twice at once. */
final class Poll {
    private static final long REST_MS = 1500;

    private final Function<String, Future<?>> ask;
    private long nextAskMs = Long.MIN_VALUE;

    Poll(Function<String, Future<?>> ask) {
        this.ask = ask;
    }

    synchronized void askIfDue(String authorization) {
        if (Monotonic.millis() >= nextAskMs) {
            nextAskMs = Long.MAX_VALUE;
            ask.apply(authorization).onComplete(done -> rest());
        }
    }

    private synchronized void rest() {
        nextAskMs = Monotonic.millis() + REST_MS;
    }
}
