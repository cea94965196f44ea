package dev.tollgate.benchmarks.planner;

import dev.tollgate.model.Estate;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import dev.tollgate.placement.Costs;
import java.util.List;
import java.util.Map;

/** A query, and the room that it meets. */
record Situation(Estate estate, Query query, EstateSnapshot room) {
    double costOf(Placement placement, Costs costs) {
        double cost = costs.usdWeight() * placement.usd();
        for (Map<String, Long> amounts : List.of(
                placement.reserved().millicores(),
                placement.reserved().kbps(),
                placement.reserved().thousandths())) {
            for (Map.Entry<String, Long> amount : amounts.entrySet()) {
                cost += costs.cost(estate.resourceIndex(amount.getKey()), (double) amount.getValue());
            }
        }
        return cost;
    }

    /** A drain passes, as running queries do. */
    Situation onIdleEstate() {
        Topology now = estate.topology();
        List<Site> sites = now.sites().stream()
                .map(site -> site.state() == Site.State.DRAINING ? site.withState(Site.State.ACTIVE) : site)
                .toList();
        Estate open = Estate.of(now.withSites(sites));
        return new Situation(open, query, EstateSnapshot.idle(open));
    }
}
