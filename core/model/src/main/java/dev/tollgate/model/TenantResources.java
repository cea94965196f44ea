package dev.tollgate.model;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * All of an {@link Estate} that follows from the list of tenants alone. With many tenants it is most of the work of
 * building one, so versions with the same tenants share it.
 */
final class TenantResources {
    /** A resource's name, and its capacity. */
    record Limit(String name, long capacity) {}

    final TenantTree tree;

    /** See {@link KeptCores}. */
    final Map<String, Long> keptCores;

    /** With the budgets and the kept cores. New resources get their indexes in this order. */
    final List<Limit> quotas = new ArrayList<>();

    /** By the name of each guarantee's pool, its millicores. */
    final Map<String, Long> ownPools = new LinkedHashMap<>();

    /** By site, the millicores of all guarantees. */
    private final Map<String, Long> promised = new HashMap<>();

    TenantResources(Topology topology) {
        tree = new TenantTree(topology);
        keptCores = KeptCores.quotas(topology.tenants(), tree);
        topology.tenants().forEach(this::add);
        keptCores.forEach(this::addQuota);
    }

    boolean hasGuarantees() {
        return !promised.isEmpty();
    }

    boolean hasGuarantees(String site) {
        return promised.containsKey(site);
    }

    /** What the guarantees leave of each site that has any. */
    List<Limit> sharedPools(List<Site> sites) {
        return sites.stream()
                .filter(site -> hasGuarantees(site.name()))
                .map(site -> new Limit(
                        Guarantees.sharedPool(site.name()),
                        Math.max(0, site.millicores() - promised.getOrDefault(site.name(), 0L))))
                .toList();
    }

    private void add(TenantLimit limit) {
        Quota.setBy(limit).forEach(this::addQuota);
        for (BillingPeriod period : BillingPeriod.values()) {
            Double usd = period.capOf(limit);
            if (usd != null) {
                addQuota(period.budgetName(limit.name()), Math.round(usd * 1e6));
            }
        }
        if (limit.maxDailyCoreHours() != null) {
            addQuota(
                    CoreHours.budgetName(limit.name()),
                    Math.round(limit.maxDailyCoreHours() * CoreHours.UNITS_PER_HOUR));
        }
        limit.guaranteedCores().forEach((site, cores) -> {
            ownPools.put(Guarantees.ownPool(site, limit.name()), Math.round(cores * 1e3));
            promised.merge(site, Math.round(cores * 1e3), Long::sum);
        });
    }

    private void addQuota(String name, long capacity) {
        quotas.add(new Limit(name, capacity));
    }
}
