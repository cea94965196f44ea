package dev.tollgate.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.Input;
import dev.tollgate.model.Lease;
import dev.tollgate.model.Query;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import java.util.List;
import org.junit.jupiter.api.Test;

class RestartedCellTest {
    @Test
    void leaseTimeStandsStillWhileItWaitsForTheOtherCells() {
        OneCell cell =
                new OneCell(new Topology(List.of(new Site("a", "r", 1, 100)), List.of()), FirstCopyPricing.POLICY);
        Query query = Query.of("q", 10, List.of(Input.of(List.of("a"), 1, 1))).withLeaseS(2);
        cell.leader.request(new Request.Submit(query, 1000), unheard -> {}, 0);
        cell.runUntil(0.5);
        cell.elect();
        cell.leader.awaitWitnesses(2);

        cell.runUntil(4);
        assertThat(cell.history.find("q").ending()).isNull();
        cell.runUntil(7);
        assertThat(cell.history.find("q").ending()).isEqualTo(Lease.State.EXPIRED);
    }
}
