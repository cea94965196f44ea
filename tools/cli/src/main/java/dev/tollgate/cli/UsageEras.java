package dev.tollgate.cli;

import dev.tollgate.analysis.usage.Chargeback;
import dev.tollgate.ledger.usage.Meter;
import dev.tollgate.ledger.usage.Usage;
import dev.tollgate.model.TenantTree;
import dev.tollgate.model.Topology;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** The cells' usage, summed apart for each way in which tenants were arranged in departments. */
final class UsageEras {
    private record Sums(TenantTree tenants, Usage dated, Usage undated) {}

    private final Map<Map<String, String>, Sums> byParents = new LinkedHashMap<>();

    /** Takes the pages of a time in which tenants had that topology's parents. */
    Consumer<Usage.Page> under(Topology topology) {
        Sums sums = byParents.computeIfAbsent(
                Meter.parentsIn(topology), absent -> new Sums(new TenantTree(topology), new Usage(), new Usage()));
        return page -> page.addTo(sums.dated, sums.undated);
    }

    List<Chargeback.Era> dated() {
        return byParents.values().stream()
                .map(sums -> new Chargeback.Era(sums.tenants, sums.dated))
                .toList();
    }

    List<Chargeback.Era> undated() {
        return byParents.values().stream()
                .map(sums -> new Chargeback.Era(sums.tenants, sums.undated))
                .toList();
    }
}
