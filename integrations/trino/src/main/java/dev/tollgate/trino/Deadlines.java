package dev.tollgate.trino;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/** A statement takes several calls to Tollgate, and the client would be patient with each anew. Here they share one patience. */
final class Deadlines {
    /** Tollgate did not answer in time. The call may still take effect. */
    static final class Missed extends RoutingRefusal {
        static final String MESSAGE = "Tollgate cannot be reached. Try again later.";
        private static final long serialVersionUID = 1;

        Missed() {
            super(MESSAGE);
        }
    }

    /** One statement's patience, which runs only during its calls. */
    final class Budget {
        private final AtomicLong leftNanos = new AtomicLong(patience.toNanos());

        /** {@code waitS} is how long the call may rightly wait for room. */
        <T> CompletableFuture<T> bound(CompletableFuture<T> call, double waitS) {
            long startNanos = nanos.getAsLong();
            CompletableFuture<T> bounded = call.copy();
            Open open = new Open(bounded, startNanos + leftNanos.get() + (long) (waitS * 1e9));
            calls.add(open);
            return bounded.whenComplete((answer, fault) -> {
                calls.remove(open);
                leftNanos.addAndGet(startNanos - nanos.getAsLong());
            });
        }
    }

    private record Open(CompletableFuture<?> answer, long dueNanos) {}

    /** However little patience a client has, it waits for its first try. */
    private static final Duration ONE_TRY = Duration.ofSeconds(5);

    private final Duration patience;
    private final LongSupplier nanos;
    private final Set<Open> calls = ConcurrentHashMap.newKeySet();

    Deadlines(Duration patience, LongSupplier nanos) {
        this.patience = Collections.max(List.of(patience, ONE_TRY));
        this.nanos = nanos;
    }

    Budget newBudget() {
        return new Budget();
    }

    /** Call it several times a second. */
    void enforce() {
        long nowNanos = nanos.getAsLong();
        calls.forEach(call -> {
            if (nowNanos - call.dueNanos >= 0) {
                call.answer.completeExceptionally(new Missed());
            }
        });
    }
}
