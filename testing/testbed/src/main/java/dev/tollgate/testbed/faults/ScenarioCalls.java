package dev.tollgate.testbed.faults;

import dev.tollgate.client.TollgateException;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/** Makes calls when they are due, and knows when all have ended. */
final class ScenarioCalls implements AutoCloseable {
    /** No answer in time, an ID that is not decided yet or has another query, and a fenced cell. */
    private static final Set<Integer> EXPECTED = Set.of(0, 202, 404, 409, 410);

    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
    private final AtomicInteger open = new AtomicInteger();
    private final Map<String, Integer> surprises = new ConcurrentHashMap<>();

    void after(double seconds, Supplier<CompletableFuture<?>> call) {
        open.incrementAndGet();
        var unused = timer.schedule(() -> make(call), (long) (seconds * 1e6), TimeUnit.MICROSECONDS);
    }

    boolean quiet() {
        return open.get() == 0;
    }

    /** Failures that no fault explains, counted by their message. */
    Map<String, Integer> surprises() {
        return Map.copyOf(surprises);
    }

    @Override
    public void close() {
        timer.shutdownNow();
    }

    private void make(Supplier<CompletableFuture<?>> call) {
        var unused = CompletableFuture.completedFuture(call)
                .thenCompose(Supplier::get)
                .whenComplete((answer, fault) -> {
                    Throwable cause = fault instanceof CompletionException ? fault.getCause() : fault;
                    if (cause != null && !(cause instanceof TollgateException no && EXPECTED.contains(no.status()))) {
                        surprises.merge(cause.toString(), 1, Integer::sum);
                    }
                    open.decrementAndGet();
                });
    }
}
