package dev.tollgate.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.ledger.Entry;
import dev.tollgate.model.Amendment;
import dev.tollgate.model.Assignment;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Link;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import dev.tollgate.pricing.LearnedPricing;
import dev.tollgate.spare.sites.CellReservations;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Site a moves to this cell from a fenced one, whose queries may run for another 10 s. */
class MovedSpareTest {
    private static final List<Link> LINKED = List.of(new Link("a", "b", 1, 0, 10));
    private static final ClusterConfig FIRST = ClusterConfig.found(topology(Site.State.ACTIVE, LINKED));

    private final OneCell cell = new OneCell(FIRST, LearnedPricing.policy(), LeaseMemory.UNBOUNDED);
    private CellReservations.Owner toldToA;

    @ParameterizedTest
    @CsvSource({
        "ACTIVE, true, a, 100000",
        "DRAINING, true, a, 100000",
        "ACTIVE, true, a>b, 1000000",
        "ACTIVE, false, a>b, 1000000"
    })
    void whatIsWithheldIsNoSpareEvenWhereNoNewWorkIsTaken(
            Site.State state, boolean linked, String resource, long capacity) {
        ClusterConfig edited = new Amendment(FIRST, List.of()).edit(topology(state, linked ? LINKED : List.of()));
        ClusterConfig moved = new Amendment(edited, List.of("lost"))
                .assign("heir", new Assignment(false, List.of("a"), List.of(), null, 10));
        cell.inherit(new Entry.Amend(edited), new Entry.Fence(1), new Entry.Amend(moved));
        cell.onProbe = (site, probe) -> toldToA = site.equals("a") && probe.reservations() != null
                ? probe.reports().get(0).asOwner()
                : toldToA;

        cell.runUntil(2);
        assertThat(toldToA.capacity()).containsEntry(resource, capacity);
        assertThat(toldToA.usedByOthers()).containsEntry(resource, capacity);
        assertThat(toldToA.supposed()).containsEntry(resource, capacity);

        Estate estate = cell.ledger().estate();
        cell.elect();
        cell.inherit(new Entry.Withhold(estate.successor(estate.resourceIndex(resource)), 7000));
        cell.runUntil(4);
        assertThat(toldToA.usedByOthers()).containsEntry(resource, 7000L);

        cell.runUntil(20);
        assertThat(toldToA.capacity()).containsEntry(resource, capacity);
        assertThat(toldToA.usedByOthers()).isEmpty();
    }

    private static Topology topology(Site.State ofA, List<Link> links) {
        return new Topology(List.of(new Site("b", "heir", 1, 100), new Site("a", "lost", 1, 100, ofA)), links);
    }
}
