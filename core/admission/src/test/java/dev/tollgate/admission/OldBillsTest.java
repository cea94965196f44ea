package dev.tollgate.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.ledger.Entry;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Decision;
import dev.tollgate.model.FeatureLevel;
import dev.tollgate.model.Input;
import dev.tollgate.model.Link;
import dev.tollgate.model.Query;
import dev.tollgate.model.Site;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.model.Topology;
import dev.tollgate.pricing.Policies;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class OldBillsTest {
    private static final Topology TOPOLOGY = new Topology(
            List.of(new Site("a", "r", 10, 10), new Site("b", "r", 10, 10)),
            List.of(new Link("a", "b", 10, 0.02, 5)),
            List.of(new TenantLimit("default", null, null, null, null, null, null, null, 10.0, Map.of())));

    @Test
    void aQueryFromLevelOneShrinksWithNoNewBill() {
        OneCell planner = new OneCell(TOPOLOGY, Policies.named(Policies.DEFAULT));
        planner.submit(1, billed("old", 8), 100);
        planner.runUntil(3);
        OneCell cell = new OneCell(
                ClusterConfig.found(TOPOLOGY).foundedAt(FeatureLevel.ONE),
                Policies.named(Policies.DEFAULT),
                LeaseMemory.UNBOUNDED);
        cell.inherit(new Entry.Admit(billed("old", 8), (Decision.Admission)
                planner.results.get("old").decision()));

        cell.submit(2, billed("new", 4).withReplaces("old"), 100);
        cell.runUntil(4);
        assertThat(cell.results.get("new").outcome()).isEqualTo("admit");
    }

    private static Query billed(String id, int usd) {
        return Query.builder(id, 3600, List.of(Input.of(List.of("a"), usd / 0.02, 5 * usd)))
                .value(1e6)
                .computeSites(List.of("b"))
                .build();
    }
}
