package dev.tollgate.server.routing;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs a costly question one round at a time. Callers share a round, but only one that starts after they asked. */
public final class SharedRound<T> {
    private final Supplier<CompletableFuture<T>> question;
    private boolean running;
    private @Nullable CompletableFuture<T> next;

    public SharedRound(Supplier<CompletableFuture<T>> question) {
        this.question = question;
    }

    public CompletableFuture<T> ask() {
        CompletableFuture<T> joined;
        synchronized (this) {
            joined = next == null ? new CompletableFuture<>() : next;
            next = joined;
            if (running) {
                return joined;
            }
            running = true;
        }
        runNext();
        return joined;
    }

    private void runNext() {
        CompletableFuture<T> round;
        synchronized (this) {
            round = next;
            next = null;
            running = round != null;
        }
        if (round != null) {
            var unused = question.get().whenComplete((result, fault) -> {
                if (fault == null) {
                    round.complete(result);
                } else {
                    round.completeExceptionally(fault);
                }
                runNext();
            });
        }
    }
}
