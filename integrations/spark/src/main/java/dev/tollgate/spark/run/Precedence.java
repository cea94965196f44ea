package dev.tollgate.spark.run;

import dev.tollgate.spark.PlacementException;
import java.time.Duration;
import java.util.Collections;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;

/**
 * Tollgate sees each stage as a query of its own, so new statements could keep taking the room for which a half-done one
 * waits. An application therefore holds a tenant's new statements back for a while.
 */
final class Precedence {
    private record Waiter(String tenant, Set<String> sites, long sinceNanos, CompletableFuture<Boolean> answered) {}

    private final Duration usualAnswer;
    private final Set<Waiter> waiters = ConcurrentHashMap.newKeySet();

    /** A stage that has had no answer after {@code usualAnswer} is waiting for room. */
    Precedence(Duration usualAnswer) {
        this.usualAnswer = usualAnswer;
    }

    /** Asks for a later stage, which wants cores at those sites. */
    <T> T first(String tenant, Set<String> sites, Supplier<T> ask) {
        Waiter waiter = new Waiter(tenant, sites, System.nanoTime(), new CompletableFuture<>());
        waiters.add(waiter);
        try {
            return ask.get();
        } finally {
            waiters.remove(waiter);
            waiter.answered().complete(true);
        }
    }

    boolean anyAhead(String tenant, Set<String> sites) {
        return ahead(tenant, sites).length > 0;
    }

    private CompletableFuture<?>[] ahead(String tenant, Set<String> sites) {
        return waiters.stream()
                .filter(waiter -> waiter.tenant().equals(tenant) && !Collections.disjoint(waiter.sites(), sites))
                .filter(waiter -> System.nanoTime() - waiter.sinceNanos() >= usualAnswer.toNanos())
                .map(Waiter::answered)
                .toArray(CompletableFuture[]::new);
    }

    /** Waits for the answers to the later stages that are waiting now at any of those sites. Returns the seconds that it took. */
    double giveWay(String tenant, Set<String> sites, double mostS) {
        long startNanos = System.nanoTime();
        CompletableFuture<?>[] ahead = ahead(tenant, sites);
        if (ahead.length == 0) {
            return 0;
        }
        try {
            CompletableFuture.allOf(ahead).get((long) (mostS * 1e9), TimeUnit.NANOSECONDS);
            return Math.min(mostS, (System.nanoTime() - startNanos) / 1e9);
        } catch (TimeoutException stillWaiting) {
            return mostS;
        } catch (InterruptedException | ExecutionException fault) {
            Thread.currentThread().interrupt();
            throw new PlacementException("The query was interrupted.", fault);
        }
    }
}
