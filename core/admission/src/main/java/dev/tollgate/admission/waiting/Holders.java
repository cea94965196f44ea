package dev.tollgate.admission.waiting;

import dev.tollgate.model.TenantTree;
import dev.tollgate.spare.WantTree;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Who holds one resource in this cell, as {@link OwedRoom} last counted it. A site can have thousands of holders, and to divide
 * it among them all at each count took a third of the leader's time. So only a few tenants' demands are kept up to date.
 */
final class Holders {
    final long countedAt;

    private final Map<String, Long> demands = new HashMap<>();
    private final WantTree tree;
    private final List<String> largest;
    private Set<String> followed = Set.of();

    Holders(RunningQueries running, int resource, TenantTree tenants, int largestKept, long now) {
        countedAt = now;
        tree = new WantTree(tenants);
        running.forEachHolder(resource, this::set);
        largest = demands.entrySet().stream()
                .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
                .limit(largestKept)
                .map(Map.Entry::getKey)
                .toList();
    }

    int size() {
        return demands.size();
    }

    @SuppressWarnings("ReferenceEquality")
    boolean isOf(TenantTree tenants) {
        return tree.tree() == tenants;
    }

    List<String> largest() {
        return largest;
    }

    /** Takes those tenants' present demands. Any that was followed before, and is not now, demands only what it holds. */
    void follow(Map<String, Long> latest, RunningQueries running, int resource) {
        followed.stream()
                .filter(tenant -> !latest.containsKey(tenant))
                .forEach(tenant -> set(tenant, running.heldBy(tenant, resource)));
        latest.forEach(this::set);
        followed = latest.keySet();
    }

    long demandOf(String tenant) {
        return demands.getOrDefault(tenant, 0L);
    }

    /** Its weighted part of the capacity, which is no more than it demands. */
    double partOf(String tenant, long capacity) {
        long demand = demandOf(tenant);
        return demand == 0 ? 0 : Math.min((double) demand, tree.partOf(tenant, capacity));
    }

    private void set(String tenant, long demand) {
        Long before = demand == 0 ? demands.remove(tenant) : demands.put(tenant, demand);
        tree.addWanted(tenant, demand - (before == null ? 0 : before));
    }
}
