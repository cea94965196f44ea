package dev.tollgate.simulation.invariants;

import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Event;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Resource;
import dev.tollgate.model.TenantLimit;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;

/** What an admission holds, worked out apart from the ledger so that it can check the ledger. */
final class Holdings {
    private Holdings() {}

    /** By resource name, under the charter that its cell had at the time. */
    static Map<String, Long> of(Event.Admit admit, ClusterConfig config) {
        Placement.Reserved reserved = admit.decision().placement().reserved();
        Map<String, Long> held = new TreeMap<>(reserved.millicores());
        held.putAll(reserved.kbps());
        config.topology().tenants().stream()
                .filter(limit -> limit.name().equals(admit.query().tenant()) || isForOthers(limit))
                .min(Comparator.comparing(Holdings::isForOthers))
                .ifPresent(limit -> {
                    if (limit.maxCores() != null) {
                        held.put(Resource.coreQuotaName(limit.name()), sum(reserved.millicores()));
                    }
                    if (limit.maxGbps() != null) {
                        held.put(Resource.bandwidthQuotaName(limit.name()), sum(reserved.kbps()));
                    }
                });
        return held;
    }

    private static boolean isForOthers(TenantLimit limit) {
        return limit.name().equals(TenantLimit.OTHERS);
    }

    private static long sum(Map<String, Long> amounts) {
        return amounts.values().stream().mapToLong(Long::longValue).sum();
    }
}
