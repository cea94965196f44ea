package dev.tollgate.testbed.faults;

import dev.tollgate.model.Query;
import dev.tollgate.model.Site;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.model.Topology;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** Tenants whose guarantees, quota and budget are tight enough for the crowd to run into them. */
final class CrowdTenants {
    static final String BUDGETED = "budgeted";

    private static final String GUARANTEED = "guaranteed";
    private static final List<String> NAMES = List.of(GUARANTEED, BUDGETED, Query.DEFAULT_TENANT, Query.DEFAULT_TENANT);
    private static final double DAILY_USD = 20;

    private CrowdTenants() {}

    /** A quarter of every second site is guaranteed. */
    static Topology addTo(Topology topology) {
        Map<String, Double> cores = new HashMap<>();
        for (int index = 0; index < topology.sites().size(); index += 2) {
            Site site = topology.sites().get(index);
            cores.put(site.name(), Math.floor(site.millicores() / 4000.0));
        }
        double quota = topology.sites().stream().mapToLong(Site::millicores).sum() / 10_000.0;
        return new Topology(
                topology.sites(),
                topology.links(),
                List.of(
                        new TenantLimit(GUARANTEED, null, null, null, null, null, null, null, null, cores),
                        new TenantLimit(BUDGETED, quota, null, null, null, null, null, DAILY_USD, null, Map.of())));
    }

    static boolean areIn(Topology topology) {
        return topology.tenants().stream().anyMatch(tenant -> tenant.name().equals(BUDGETED));
    }

    static String any(Random dice) {
        return NAMES.get(dice.nextInt(NAMES.size()));
    }
}
