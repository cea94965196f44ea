package dev.tollgate.admission.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.ledger.Batch;
import dev.tollgate.ledger.Entry;
import dev.tollgate.ledger.Ledger;
import dev.tollgate.ledger.MemoryHistory;
import dev.tollgate.ledger.Snapshot;
import dev.tollgate.model.Amendment;
import dev.tollgate.model.Assignment;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Input;
import dev.tollgate.model.Link;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class MovedSpareTest {
    @Test
    void workOnSpareFollowsItsSiteToAnotherCellUntilItEnds() {
        ClusterConfig first = ClusterConfig.found(new Topology(
                List.of(new Site("a", "r", 1, 100), new Site("b", "s", 1, 100)),
                List.of(new Link("a", "b", 1, 0, 10))));
        Ledger ledger = new Ledger(Snapshot.founding(first, 0), new MemoryHistory());
        ResourceStates states =
                new ResourceStates(ledger.apply(Batch.opening(1, 0)).books());
        Query job = Query.of("job", 100, List.of(new Input("", List.of("a"), 0, 30, 0, false, null, null)));
        Placement rigid = new Placement(
                List.of(new Placement.Part(0, 1, "a", List.of("a"), List.of())),
                new Placement.Reserved(Map.of(), Map.of()),
                0,
                0,
                null,
                new Placement.Preemptible(1, false));
        states.spareDemand().add(job, rigid, states.estate());
        states.spareDemand().hear(1, states.spareDemand().news());

        ClusterConfig moved = new Amendment(first, List.of())
                .assign(first.cells().get(1).name(), new Assignment(false, List.of("a"), List.of(), null, null));
        states.takeUp(ledger.apply(new Batch(1, 1, 0, List.of(new Entry.Amend(moved))))
                .books());

        int site = states.named("a").index;
        assertThat(site).isNotZero();
        assertThat(states.spareDemand().rigid(site)).isEqualTo(60_000);
        states.spareDemand().remove("job");
        states.spareDemand().forget(1);
        assertThat(states.spareDemand().rigid(site)).isZero();
        assertThat(states.spareDemand().rigid(0)).isZero();
    }
}
