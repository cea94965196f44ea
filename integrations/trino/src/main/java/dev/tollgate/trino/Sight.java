package dev.tollgate.trino;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/** Whose queries a cluster shows to the router. Trino silently leaves out those that its reader may not view. */
final class Sight {
    /** Trino's rules can change under a running query anyway, so a test need not be newer than this. */
    private static final Duration KEPT = Duration.ofSeconds(10);

    private static final int MAX_USERS = 10_000;

    private record Test(long askedNanos, CompletableFuture<Boolean> shown) {}

    private final RouterConfig.Cluster cluster;
    private final Coordinator coordinator;
    private final LongSupplier nanos;
    private final Map<String, Test> byUser = new LinkedHashMap<>();

    Sight(RouterConfig.Cluster cluster, Coordinator coordinator, LongSupplier nanos) {
        this.cluster = cluster;
        this.coordinator = coordinator;
        this.nanos = nanos;
    }

    /** Fails with a {@link RoutingRefusal} if the cluster hides that user's queries. */
    CompletableFuture<?> require(String user) {
        return shows(user, nanos.getAsLong() - KEPT.toNanos()).thenAccept(shown -> {
            if (!shown) {
                throw new RoutingRefusal("it hides queries of " + user + " from the router. Let the Trino user '"
                        + cluster.user() + "' view and kill everyone's");
            }
        });
    }

    /** By a test that began no earlier than that. */
    synchronized CompletableFuture<Boolean> shows(String user, long sinceNanos) {
        Test test = byUser.remove(user);
        if (test == null || test.askedNanos - sinceNanos < 0 || test.shown.isCompletedExceptionally()) {
            test = new Test(nanos.getAsLong(), coordinator.shows(user));
        }
        byUser.put(user, test);
        if (byUser.size() > MAX_USERS) {
            byUser.remove(byUser.keySet().iterator().next());
        }
        return test.shown;
    }
}
