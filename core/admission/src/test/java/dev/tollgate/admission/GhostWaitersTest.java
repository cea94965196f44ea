package dev.tollgate.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.Input;
import dev.tollgate.model.Query;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import dev.tollgate.pricing.LearnedPricing;
import dev.tollgate.testing.KnownBug;
import java.util.List;
import org.junit.jupiter.api.Test;

class GhostWaitersTest {
    @Test
    @KnownBug("Q4")
    void aPlaceInTheLineDoesNotOutliveItsCaller() {
        OneCell cell =
                new OneCell(new Topology(List.of(new Site("a", "r", 10, 10)), List.of()), LearnedPricing.policy());
        Query whole =
                Query.of("running", 60, List.of(Input.of(List.of("a"), 0, 100))).withMaxWaitS(600);
        cell.submit(1, whole, 90);
        cell.at(
                2,
                () -> cell.leader.request(new Request.Submit(whole.withId("ghost"), 1000), unheard -> {}, cell.now()));
        cell.submit(92, whole.withId("live"), 1);
        cell.runUntil(200);
        assertThat(cell.results.get("live").atS()).isLessThan(100);
    }
}
