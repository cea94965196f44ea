package dev.tollgate.spark.run;

import dev.tollgate.model.CapacityView;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The cores of each site that other holders have not reserved. A floor can be a small part of a core and still runs a whole
 * task, so many statements together could otherwise take cores that are another's.
 */
final class Headroom {
    private final Supplier<CompletableFuture<CapacityView>> capacity;
    private final Supplier<Map<String, Long>> ownMillicores;
    private final Duration age;
    private volatile Map<String, Integer> cores = Map.of();
    private CompletableFuture<?> asking = CompletableFuture.completedFuture(true);
    private long askedNanos;

    /** The cluster is asked once in each {@code age}, while anybody wants to know. */
    Headroom(
            Supplier<CompletableFuture<CapacityView>> capacity,
            Supplier<Map<String, Long>> ownMillicores,
            Duration age) {
        this.capacity = capacity;
        this.ownMillicores = ownMillicores;
        this.age = age;
        askedNanos = System.nanoTime() - age.toNanos();
    }

    /** At least 1, and no limit until the cluster has answered. It does not wait. */
    int coresAt(String site) {
        refresh();
        return cores.getOrDefault(site, Integer.MAX_VALUE);
    }

    private synchronized void refresh() {
        if (asking.isDone() && System.nanoTime() - askedNanos >= age.toNanos()) {
            askedNanos = System.nanoTime();
            Map<String, Long> own = new HashMap<>(ownMillicores.get());
            asking = capacity.get().thenAccept(view -> {
                // The view is of some moment in between.
                ownMillicores.get().forEach((site, after) -> own.merge(site, after, Math::max));
                Map<String, Integer> fresh = new HashMap<>();
                for (CapacityView.ResourceView site : view.resources()) {
                    long left = site.capacity() - site.reserved() + own.getOrDefault(site.name(), 0L);
                    fresh.put(site.name(), (int) Math.max(1, Math.ceil(left / 1e3)));
                }
                cores = fresh;
            });
        }
    }
}
