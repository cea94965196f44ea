package dev.tollgate.trino;

import static java.util.Objects.requireNonNullElse;

import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.model.TenantTree;
import dev.tollgate.model.Topology;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The size of each site and directed link, in millicores or kbit/s, and the longest lease of each listed tenant. */
record Capacities(Map<String, Long> byName, Map<String, Double> longestLeasesS) {
    static Capacities of(Topology topology) {
        Map<String, Long> byName = new HashMap<>();
        topology.sites().forEach(site -> byName.put(site.name(), site.millicores()));
        topology.links().forEach(link -> {
            byName.put(link.a() + ">" + link.b(), link.kbps());
            byName.put(link.b() + ">" + link.a(), link.kbps());
        });
        Map<String, Double> longestLeasesS = new HashMap<>();
        TenantTree tree = new TenantTree(topology);
        topology.tenants()
                .forEach(tenant -> longestLeasesS.put(
                        tenant.name(),
                        requireNonNullElse(tree.of(tenant.name()).rules().maxLeaseS(), Query.MAX_LEASE_S)));
        return new Capacities(byName, longestLeasesS);
    }

    double longestLeaseS(String tenant) {
        return longestLeasesS.getOrDefault(tenant, longestLeasesS.getOrDefault(TenantLimit.OTHERS, Query.MAX_LEASE_S));
    }

    /** The largest share that so many cores would be of one of those sites. */
    double share(double cores, List<String> sites) {
        return sites.stream()
                .mapToDouble(site -> share(site, cores * 1000))
                .max()
                .orElse(0);
    }

    /** The largest share that it holds of any site or link. */
    double share(Placement.Reserved reserved) {
        return Stream.concat(reserved.millicores().entrySet().stream(), reserved.kbps().entrySet().stream())
                .mapToDouble(held -> share(held.getKey(), held.getValue()))
                .max()
                .orElse(0);
    }

    private double share(String resource, double amount) {
        long capacity = byName.getOrDefault(resource, 0L);
        return capacity == 0 ? 0 : amount / capacity;
    }
}
