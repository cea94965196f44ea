package dev.tollgate.deploy.layout;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.deploy.layout.Resilience.Survive;
import dev.tollgate.model.Amendment;
import dev.tollgate.model.Cell;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Link;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An estate is written as the number of sites in each region. A site's name begins with its region's letter. */
class ReplicaSitesTest {
    @ParameterizedTest
    @CsvSource({"444,5", "444,3", "111,3", "111,5", "911,5", "2222,5", "61111,5"})
    void toSurviveARegionNoneHasAMajorityAndTheLeaderStaysAtHome(String estate, int replicas) {
        ClusterConfig charter = asking(replicas, Survive.REGION, null).charter(topology(estate));

        for (Cell cell : charter.cells()) {
            assertThat(cell.replicaSites()).hasSize(replicas).first().isIn(cell.sites());
            assertThat(mostInOneRegion(cell.replicaSites())).isLessThanOrEqualTo(replicas / 2);
        }
    }

    @Test
    void survivingARegionIsRefusedWithTwoRegionsOrWithSitesThatContradictIt() {
        assertThatThrownBy(() -> asking(null, Survive.REGION, null).charter(topology("44")))
                .hasMessageContaining("needs sites in three regions");

        Founding byHand = new Founding(
                null, null, Map.of("a", List.of("a0", "a1", "b0")), new Resilience(Survive.REGION, null, null));
        assertThatThrownBy(() -> change(ReplicaSites.AS_FOUNDED, byHand, byHand.charter(topology("444"))))
                .hasMessageContaining("most replicas of a in one region");
    }

    @Test
    void aRunningCellSpreadsOverRegionsByMovingOnlyAMinority() {
        ClusterConfig charter = Founding.DEFAULT.charter(topology("444"));
        List<String> before = charter.cells().get(0).replicaSites();
        List<String> after = change(ReplicaSites.AS_FOUNDED, asking(null, Survive.REGION, null), charter)
                .byCell()
                .get("a");

        assertThat(mostInOneRegion(after)).isEqualTo(2);
        assertThat(IntStream.range(0, 5).filter(at -> !before.get(at).equals(after.get(at))))
                .hasSize(2);
        assertThatThrownBy(() -> change(
                        ReplicaSites.AS_FOUNDED,
                        asking(null, Survive.REGION, null),
                        Founding.DEFAULT.charter(topology("555"))))
                .hasMessageContaining("move at most 2 at a time");
    }

    @Test
    void standbysTakeFreeSitesAtHomeFirstAndStayWhereTheyAre() {
        ClusterConfig charter = Founding.DEFAULT.charter(topology("644"));
        ReplicaSites one = change(ReplicaSites.AS_FOUNDED, asking(null, null, 1), charter);
        ReplicaSites three = change(one, asking(null, null, 3), charter);

        assertThat(one.standbysOf("a")).singleElement().asString().startsWith("a");
        assertThat(three.standbysOf("a"))
                .startsWith(one.standbysOf("a").get(0))
                .doesNotHaveDuplicates()
                .doesNotContainAnyElementsOf(charter.cells().get(0).replicaSites());
        assertThat(change(three, Founding.DEFAULT, charter)).isEqualTo(three);
        assertThatThrownBy(() -> change(three, asking(null, null, 2), charter)).hasMessageContaining("may vote by now");
    }

    @Test
    void threeStandbysOfACellThatSurvivesARegionStandOneInEach() {
        Founding asked = asking(null, Survive.REGION, 3);
        ReplicaSites placed = change(ReplicaSites.AS_FOUNDED, asked, asked.charter(topology("444")));

        assertThat(placed.standbys().values())
                .hasSize(3)
                .allMatch(sites -> sites.size() == 3 && mostInOneRegion(sites) == 1);
    }

    @Test
    void aStandbyCountsTowardsTheMinorityThatMovesAtOnce() {
        Founding first =
                new Founding(null, null, Map.of("all", List.of("a0", "a1", "a2")), new Resilience(null, 2, null));
        ClusterConfig charter = first.charter(topology("9"));
        ReplicaSites before = change(ReplicaSites.AS_FOUNDED, first, charter);
        List<String> closed = new ArrayList<>(before.standbysOf("all"));
        closed.add("a2");
        ClusterConfig retired = new Amendment(charter, List.of())
                .edit(charter.topology()
                        .withSites(charter.topology().sites().stream()
                                .map(site -> closed.contains(site.name())
                                        ? new Site(site.name(), "a", 1, 8, Site.State.RETIRED)
                                        : site)
                                .toList()));

        ReplicaSites voterMoved =
                change(before, new Founding(null, null, Map.of("all", List.of("a0", "a1", "a8"))), retired);
        ReplicaSites oneStandbyMoved = change(voterMoved, Founding.DEFAULT, retired);

        assertThat(voterMoved.standbys()).isEqualTo(before.standbys());
        assertThat(oneStandbyMoved.standbysOf("all"))
                .filteredOn(closed::contains)
                .hasSize(1);
        assertThat(change(oneStandbyMoved, Founding.DEFAULT, retired).standbysOf("all"))
                .noneMatch(closed::contains);
    }

    private static ReplicaSites change(ReplicaSites before, Founding asked, ClusterConfig charter) {
        return before.with(asked, charter, List.of());
    }

    private static Founding asking(Integer replicas, Survive survive, Integer standbys) {
        return new Founding(null, replicas, Map.of(), new Resilience(survive, standbys, null));
    }

    private static long mostInOneRegion(List<String> sites) {
        return sites.stream()
                .mapToLong(one -> sites.stream()
                        .filter(other -> other.charAt(0) == one.charAt(0))
                        .count())
                .max()
                .orElseThrow();
    }

    private static Topology topology(String estate) {
        List<Site> sites = new ArrayList<>();
        List<Link> links = new ArrayList<>();
        for (int index = 0; index < estate.length(); index++) {
            String region = Character.toString('a' + index);
            for (int site = 0; site < estate.charAt(index) - '0'; site++) {
                for (Site other : sites) {
                    links.add(new Link(
                            other.name(),
                            region + site,
                            10,
                            0.02,
                            other.region().equals(region) ? 10 : 80));
                }
                sites.add(new Site(region + site, region, 1, 8));
            }
        }
        return new Topology(sites, links);
    }
}
