package dev.tollgate.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class EstateTest {
    private static final Site FRA = new Site("fra", "eu", 1, 8);
    private static final Site IAD = new Site("iad", "na", 1, 8);
    private static final Link OCEAN = new Link("fra", "iad", 10, 0.05, 80);
    private static final Estate ESTATE = Estate.of(new Topology(List.of(FRA, IAD), List.of(OCEAN)));

    @Test
    void aBadTopologyNamesItsField() {
        assertThatThrownBy(() -> new Topology(List.of(FRA, FRA), List.of()))
                .hasMessageStartingWith("sites[1].name: repeats 'fra'");
        assertThatThrownBy(() -> new Topology(List.of(FRA), List.of(OCEAN)))
                .hasMessageStartingWith("links[0].b: names the unknown site 'iad'");
        assertThatThrownBy(() -> new Topology(List.of(FRA, IAD), List.of(OCEAN, new Link("iad", "fra", 1, 0, 1))))
                .hasMessageStartingWith("links[1]: joins iad and fra again");
    }

    @Test
    void anIdsHomeFollowsFromTheIdAlone() {
        assertThat(ESTATE.homeOf("q@iad")).isEqualTo(ESTATE.cellIndex("na"));
        assertThat(Stream.of("a", "b", "c", "d").map(ESTATE::homeOf)).containsExactly(1, 1, 1, 0);
        assertThatThrownBy(() -> ESTATE.homeOf("q@sin")).hasMessageStartingWith("id: names the unknown site 'sin'");
    }

    @Test
    void anAmendmentKeepsEveryIndexAndHome() {
        Topology edited = new Topology(
                List.of(new Site("ord", "na", 1, 8), IAD, FRA), List.of(new Link("ord", "iad", 40, 0.01, 18)));
        Estate next = new Estate(ESTATE.charter().amend(edited));
        assertThat(next.charter().resources())
                .startsWith(ESTATE.charter().resources().toArray(String[]::new));
        assertThat(next.siteIndex("fra")).isEqualTo(ESTATE.siteIndex("fra"));
        assertThat(next.homeOf("q@ord")).isEqualTo(ESTATE.homeOf("q@iad"));
        assertThat(next.resource(next.resourceIndex("fra>iad")).capacity()).isZero();
    }

    @Test
    void aSiteCanBeRetiredButNotRemoved() {
        assertThatThrownBy(() -> ESTATE.charter().amend(new Topology(List.of(FRA), List.of())))
                .hasMessageContaining("state: retired");
    }

    @Property(seed = "1", tries = 200)
    void everySiteIsInExactlyOneCell(@ForAll long seed, @ForAll @IntRange(min = 1, max = 15) int siteCount) {
        Random random = new Random(seed);
        List<Site> sites = IntStream.range(0, siteCount)
                .mapToObj(i -> new Site("s" + i, "r" + random.nextInt(4), 1, 1))
                .toList();
        List<Link> links = IntStream.range(1, siteCount)
                .filter(i -> random.nextInt(8) > 0)
                .mapToObj(i -> new Link("s" + random.nextInt(i), "s" + i, 1, 0, random.nextInt(100)))
                .toList();
        int count = 1 + random.nextInt(siteCount);

        List<Cell> cells = CellLayout.of(new Topology(sites, links), count, 3);

        assertThat(cells).hasSize(count).extracting(Cell::name).doesNotHaveDuplicates();
        assertThat(cells)
                .flatExtracting(Cell::sites)
                .containsExactlyInAnyOrderElementsOf(
                        sites.stream().map(Site::name).toList());
        assertThat(cells)
                .allSatisfy(cell -> assertThat(Set.copyOf(cell.replicaSites())).hasSize(Math.min(3, siteCount)));
    }
}
