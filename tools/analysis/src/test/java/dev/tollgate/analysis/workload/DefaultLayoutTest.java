package dev.tollgate.analysis.workload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.Cell;
import dev.tollgate.model.CellLayout;
import dev.tollgate.model.Link;
import dev.tollgate.model.RoundTrips;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DefaultLayoutTest {
    private final Topology twelve = Estates.builtIn();
    private final List<String> names = twelve.sites().stream().map(Site::name).toList();

    @Test
    void eachCellHasFiveSitesAndCommitsInsideItsRegion() {
        assertThat(CellLayout.byRegion(twelve, null)).allSatisfy(cell -> {
            assertThat(cell.replicaSites()).hasSize(5).doesNotHaveDuplicates();
            assertThat(cell.replicaSites().subList(0, 4)).containsExactlyInAnyOrderElementsOf(cell.sites());
        });
    }

    /** Without sin and sjc, nothing joins nrt and hkg to the rest, so no layout within the region could help. */
    @Test
    void ofAllPairsOfSitesOnlyOneLeavesACellWithoutAMajority() {
        List<Set<String>> fatal = new ArrayList<>();
        for (String one : names) {
            for (String other : names.subList(0, names.indexOf(one))) {
                Set<String> lost = Set.of(one, other);
                if (!CellLayout.byRegion(twelve, null).stream().allMatch(cell -> keepsMajority(cell, lost))) {
                    fatal.add(lost);
                }
            }
        }
        assertThat(fatal).containsExactly(Set.of("sin", "sjc"));
    }

    @ParameterizedTest
    @CsvSource({"2, 2, 3", "4, 4, 3", "5, 5, 5", "6, 3, 5", "6, 2, 3", "6, 1, 5"})
    void aSmallEstateGetsWhatItCan(int siteCount, int sitesInRegion, int replicas) {
        Topology line = new Topology(
                IntStream.range(0, siteCount)
                        .mapToObj(i -> new Site("s" + i, "r" + i / sitesInRegion, 1, 1))
                        .toList(),
                IntStream.range(1, siteCount)
                        .mapToObj(i -> new Link("s" + (i - 1), "s" + i, 1, 0, 10))
                        .toList());

        assertThat(CellLayout.byRegion(line, null)).allSatisfy(cell -> {
            assertThat(cell.replicaSites()).hasSize(replicas);
            assertThat(Set.copyOf(cell.replicaSites())).hasSize(Math.min(replicas, siteCount));
        });
    }

    private boolean keepsMajority(Cell cell, Set<String> lost) {
        RoundTrips trips = new RoundTrips(new Topology(
                twelve.sites(),
                twelve.links().stream()
                        .filter(link -> !lost.contains(link.a()) && !lost.contains(link.b()))
                        .toList()));
        return cell.replicaSites().stream()
                .anyMatch(from -> cell.replicaSites().stream()
                                .filter(to -> Double.isFinite(trips.millis(names.indexOf(from), names.indexOf(to))))
                                .count()
                        >= 3);
    }
}
