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
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The size of each site and directed link, in millicores or kbit/s, and the rules that bind each listed tenant. */
record Capacities(Map<String, Long> byName, Map<String, TenantLimit> rules) {
    static Capacities of(Topology topology) {
        Map<String, Long> byName = new HashMap<>();
        topology.sites().forEach(site -> byName.put(site.name(), site.millicores()));
        topology.links().forEach(link -> {
            byName.put(link.a() + ">" + link.b(), link.kbps());
            byName.put(link.b() + ">" + link.a(), link.kbps());
        });
        Map<String, TenantLimit> rules = new HashMap<>();
        TenantTree tree = new TenantTree(topology);
        topology.tenants()
                .forEach(tenant ->
                        rules.put(tenant.name(), tree.of(tenant.name()).rules()));
        return new Capacities(byName, rules);
    }

    double longestLeaseS(String tenant) {
        return limit(tenant, TenantLimit::maxLeaseS);
    }

    /** How long after its admission a lease ends, however it is renewed. */
    double longestRunS(String tenant) {
        return limit(tenant, TenantLimit::maxRunS);
    }

    private double limit(String tenant, Function<TenantLimit, @Nullable Double> field) {
        TenantLimit own = rules.getOrDefault(tenant, rules.get(TenantLimit.OTHERS));
        return requireNonNullElse(own == null ? null : field.apply(own), Query.MAX_LEASE_S);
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
