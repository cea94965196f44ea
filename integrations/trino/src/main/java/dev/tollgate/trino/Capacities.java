package dev.tollgate.trino;

import dev.tollgate.model.Placement;
import dev.tollgate.model.Topology;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The size of each site and directed link, in millicores or kbit/s. */
record Capacities(Map<String, Long> byName) {
    static Capacities of(Topology topology) {
        Map<String, Long> byName = new HashMap<>();
        topology.sites().forEach(site -> byName.put(site.name(), site.millicores()));
        topology.links().forEach(link -> {
            byName.put(link.a() + ">" + link.b(), link.kbps());
            byName.put(link.b() + ">" + link.a(), link.kbps());
        });
        return new Capacities(byName);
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
