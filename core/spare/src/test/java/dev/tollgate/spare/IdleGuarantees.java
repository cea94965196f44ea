package dev.tollgate.spare;

import dev.tollgate.model.Tenant;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.model.TenantTree;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The plain way to lend idle guarantees, one owner at a time. {@link WantTree} must give the same. */
final class IdleGuarantees {
    private IdleGuarantees() {}

    /**
     * What each tenant is lent, whatever its rank. All the maps are millicores by tenant.
     *
     * @param spare the most to lend in all. Rigid work or unhealthy servers can leave less than is idle.
     */
    static Map<String, Double> lend(Map<String, Long> idle, Map<String, Double> wants, long spare, TenantTree tree) {
        Map<String, List<String>> claimantsUnder = new HashMap<>();
        for (String claimant : wants.keySet()) {
            for (TenantLimit level : tree.of(claimant).levels()) {
                claimantsUnder
                        .computeIfAbsent(level.name(), absent -> new ArrayList<>())
                        .add(claimant);
            }
        }
        NavigableMap<Tenant, Double> unlent = new TreeMap<>(
                Comparator.comparingInt((Tenant tenant) -> -tenant.levels().size())
                        .thenComparing(Tenant::name));
        idle.forEach((owner, amount) -> unlent.merge(tree.of(owner), (double) amount, Double::sum));
        Map<String, Double> lent = new HashMap<>();
        for (var deepest = unlent.pollFirstEntry(); deepest != null; deepest = unlent.pollFirstEntry()) {
            Map<String, Double> unmet = new HashMap<>();
            for (String claimant : claimantsUnder.getOrDefault(deepest.getKey().name(), List.of())) {
                unmet.put(claimant, wants.getOrDefault(claimant, 0.0) - lent.getOrDefault(claimant, 0.0));
            }
            Map<String, Double> parts = PlainWeights.byWeight(deepest.getValue(), unmet, tree);
            parts.forEach((claimant, part) -> lent.merge(claimant, part, Double::sum));
            Tenant parent = deepest.getKey().parent();
            if (parent != null) {
                unlent.merge(parent, Math.max(0, deepest.getValue() - sum(parts)), Double::sum);
            }
        }
        double total = sum(lent);
        if (total > spare) {
            lent.replaceAll((claimant, amount) -> amount * spare / total);
        }
        return lent;
    }

    static double sum(Map<String, Double> amounts) {
        return amounts.values().stream().mapToDouble(Double::doubleValue).sum();
    }
}
