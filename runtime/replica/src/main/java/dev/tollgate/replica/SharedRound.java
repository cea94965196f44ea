package dev.tollgate.replica;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Runs a costly question one round at a time. Callers share a round, but only one that starts after they asked. */
public final class SharedRound<T> {
    private final Supplier<CompletableFuture<T>> question;
    private final ToLongFunction<T> restMs;
    private boolean running;
    private @Nullable CompletableFuture<T> next;

    public SharedRound(Supplier<CompletableFuture<T>> question) {
        this(question, result -> 0);
    }

    /** {@code restMs} says by a round's result how long the next must wait, which bounds the work whoever asks. */
    public SharedRound(Supplier<CompletableFuture<T>> question, ToLongFunction<T> restMs) {
        this.question = question;
        this.restMs = restMs;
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
                long rest = fault == null ? restMs.applyAsLong(result) : 0;
                if (rest == 0) {
                    runNext();
                } else {
                    CompletableFuture.delayedExecutor(rest, TimeUnit.MILLISECONDS)
                            .execute(this::runNext);
                }
            });
        }
    }
}
