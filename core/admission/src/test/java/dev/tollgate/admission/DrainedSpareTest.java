package dev.tollgate.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.status.CellReport;
import dev.tollgate.model.Input;
import dev.tollgate.model.Link;
import dev.tollgate.model.Query;
import dev.tollgate.model.Reasons;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import dev.tollgate.pricing.LearnedPricing;
import dev.tollgate.spare.sites.CellReservations;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Work on spare, at a site or link that takes no new work. */
class DrainedSpareTest {
    private static final List<Link> LINKED = List.of(new Link("a", "b", 1, 0, 10));

    private final OneCell cell = new OneCell(topology(Site.State.ACTIVE, LINKED), LearnedPricing.policy());
    private CellReservations lastAtA;

    DrainedSpareTest() {
        cell.onProbe = (site, probe) -> lastAtA = site.equals("a") && probe.reservations() != null
                ? probe.reports().get(0)
                : lastAtA;
    }

    @ParameterizedTest
    @EnumSource(names = {"DRAINING", "RETIRED"})
    void aClosedSiteKeepsItsSpareAndIsNotEmptyUntilThatWorkEnds(Site.State state) {
        cell.submit(0, rigid("job", 70), 20);
        amendAt(1, topology(state, LINKED));
        cell.submit(2, rigid("new", 10), 20);
        cell.runUntil(15);

        assertThat(lastAtA.asOwner().capacity()).containsEntry("a", 100_000L);
        assertThat(cell.now() - lastAtA.stamp()).isLessThan(1_000_000);
        assertThat(cell.results.get("new").outcome()).isIn(Reasons.NO_CAPACITY, Reasons.NEVER_FITS);
        assertThat(onSpare("a")).isEqualTo(70_000);

        cell.runUntil(21);
        assertThat(onSpare("a")).isZero();
    }

    @Test
    void aNewLeaderNeverCallsTheSiteEmpty() {
        cell.submit(0, rigid("job", 70), 20);
        amendAt(1, topology(Site.State.DRAINING, LINKED));
        cell.runUntil(2);

        cell.elect();
        assertThat(onSpare("a")).isPositive();
        cell.runUntil(3);
        assertThat(onSpare("a")).isEqualTo(70_000);
    }

    @Test
    void aRemovedLinkKeepsItsSpareThroughLaterChanges() {
        Input remote = new Input("", List.of("a"), 1, 10, 0, false, null, null);
        cell.submit(
                0,
                Query.builder("job", 100, List.of(remote))
                        .computeSites(List.of("b"))
                        .build()
                        .withPreemptible(true),
                20);
        amendAt(1, topology(Site.State.ACTIVE, List.of()));
        amendAt(2, topology(Site.State.DRAINING, List.of()));
        cell.runUntil(5);

        assertThat(lastAtA.asOwner().capacity()).containsEntry("a>b", 1_000_000L);
        assertThat(onSpare("a>b")).isEqualTo(80_000);
    }

    @Test
    void workOnSpareShrinksAtADrainingSiteButDoesNotGrowOrStay() {
        cell.submit(0, rigid("job", 70), 20);
        amendAt(1, topology(Site.State.DRAINING, LINKED));
        cell.submit(2, rigid("larger", 71).withReplaces("job"), 20);
        cell.submit(4, rigid("same", 70).withReplaces("job"), 20);
        cell.submit(6, rigid("smaller", 30).withReplaces("job"), 20);
        cell.runUntil(8);

        assertThat(cell.results.get("larger").outcome()).isEqualTo(Reasons.NO_CAPACITY);
        assertThat(cell.results.get("same").outcome()).isEqualTo(Reasons.NO_CAPACITY);
        assertThat(cell.results.get("smaller").outcome()).isEqualTo("admit");
        assertThat(onSpare("a")).isEqualTo(30_000);
    }

    private long onSpare(String resource) {
        return CellReport.merge(cell.ledger().estate(), List.of(cell.leader.peek())).resources().stream()
                .filter(view -> view.name().equals(resource))
                .findFirst()
                .orElseThrow()
                .onSpare();
    }

    private void amendAt(double atS, Topology next) {
        cell.at(
                atS,
                () -> cell.leader.request(
                        new Request.Amend(next, cell.ledger().estate().charter().version()),
                        answer -> assertThat(answer).isInstanceOf(Answer.Synced.class),
                        cell.now()));
    }

    private static Topology topology(Site.State ofA, List<Link> links) {
        return new Topology(List.of(new Site("a", "r", 1, 100, ofA), new Site("b", "r", 1, 100)), links);
    }

    private static Query rigid(String id, double cores) {
        return Query.of(id, 100, List.of(new Input("", List.of("a"), 0, cores, 0, false, null, List.of("a"))))
                .withPreemptible(true)
                .withCanSlow(false);
    }
}
