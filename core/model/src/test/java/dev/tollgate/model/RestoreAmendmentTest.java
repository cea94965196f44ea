package dev.tollgate.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RestoreAmendmentTest {
    private static final List<String> TENANTS =
            IntStream.range(0, 2000).mapToObj(number -> "t" + number).toList();
    private static final ClusterConfig ONE_CELL = ClusterConfig.found(new Topology(
            List.of(new Site("a", "r", 1, 8)),
            List.of(),
            TENANTS.stream().map(name -> new TenantLimit(name, 1.0, null, null)).toList()));
    private static final ClusterConfig TWO_CELLS =
            ClusterConfig.found(new Topology(List.of(new Site("a", "a", 1, 8), new Site("b", "b", 1, 8)), List.of()));

    @Test
    void theOnlyCellsHeirTakesAllItsQuotasButNoneOfItsIds() {
        Estate restored = new Estate(restore(ONE_CELL, "all-2", 7));

        assertThat(restored.tenantsOwnedBy(1)).isEqualTo(TENANTS);
        assertThat(restored.homeOf("q@a")).isZero();
        assertThat(restored.latestGenerationOf(0)).isOne();
        assertThat(Amendment.authorOf(restored.charter().version())).isOne();
    }

    @Test
    void aSiteThatIsAddedAfterEveryCellWasLostMayHaveHadItsIdsDecided() {
        ClusterConfig restored = restore(ONE_CELL, "all-2", 7);
        Amendment next = new Amendment(restored, List.of("all"));
        Estate edited = new Estate(next.edit(withSiteD(restored)));
        Estate added = new Estate(new Amendment(restored, List.of("all"))
                .assign("new", new Assignment(true, List.of("d"), List.of(), withSiteD(restored), null)));

        assertThat(edited.homeOf("job@d")).isZero();
        assertThat(edited.suffix(edited.siteIndex("d"), 1)).isEqualTo("@d:1");
        assertThat(added.homeOf("job@d")).isZero();
    }

    @Test
    void aSiteIsReallyNewIfACellHasOutlivedTheLoss() {
        ClusterConfig restored = new Amendment(TWO_CELLS, List.of("a"))
                .assign("a-2", new Assignment(true, List.of("a"), List.of(), null, 0, ArchivedCell.of("a", 1, 0, 7)));

        Estate edited = new Estate(new Amendment(restored, List.of("a")).edit(withSiteD(restored)));

        assertThat(edited.homeOf("job@d")).isEqualTo(edited.cellOfSite(edited.siteIndex("d")));
    }

    private static Topology withSiteD(ClusterConfig config) {
        List<Site> sites = new ArrayList<>(config.topology().sites());
        sites.add(new Site("d", "r", 1, 8));
        return config.topology().withSites(sites);
    }

    @Test
    void aSecondRestoreKeepsTheFirstOnesHeirAndEndOfTheHistory() {
        ClusterConfig restored = restore(ONE_CELL, "all-2", 7);

        assertThat(restore(restored, "all-2", 9)).isSameAs(restored);
        assertThatThrownBy(() -> restore(restored, "other", 7)).hasMessageContaining("restored already, as all-2");
    }

    @Test
    void aRestoreIsRefusedDuringAnUpgrade() {
        assertThatThrownBy(() -> restore(ONE_CELL.foundedAt(FeatureLevel.LAST_RELEASE), "all-2", 7))
                .hasMessageContaining("runs this release");
    }

    @Test
    void aRestoresWordIsAboutItsOwnCellAndLeavesAnothersWaitAsItWas() {
        ClusterConfig first = restoreOneOfTwo(TWO_CELLS, "a", null);
        ClusterConfig second = restoreOneOfTwo(first, "b", 60);

        assertThat(second.owners().moves()).hasSize(2).allSatisfy(move -> {
            assertThat(move.leasesEndInS(0)).isEqualTo((long) Query.MAX_LEASE_S);
            assertThat(move.leasesEndInS(1)).isEqualTo(60);
        });
    }

    @Test
    void theWordsOfTwoRestoresAddUpAndNeitherShortensTheOther() {
        ClusterConfig first = restoreOneOfTwo(TWO_CELLS, "a", 600);
        ClusterConfig second = restoreOneOfTwo(first, "b", 60);

        assertThat(first.owners().moves().get(0).leasesEndInS(1)).isEqualTo((long) Query.MAX_LEASE_S);
        assertThat(second.owners().moves()).hasSize(2).allSatisfy(move -> {
            assertThat(move.leasesEndInS(0)).isEqualTo(600);
            assertThat(move.leasesEndInS(1)).isBetween(60L, 600L);
        });
    }

    /** The restore's own figure is the system's, so no operator could leave it out. */
    @Test
    void aRestoreKeepsAShorterWaitThatAMoveHasGiven() {
        ClusterConfig moved = new Amendment(TWO_CELLS, List.of("a"))
                .assign("b", new Assignment(false, List.of("a"), List.of(), null, 60));

        ClusterConfig restored = new Amendment(moved, List.of("a"))
                .assign("a-2", new Assignment(true, List.of("a"), List.of(), null, 600, ArchivedCell.of("a", 1, 0, 7)));

        assertThat(restored.owners().moves().get(0).leasesEndInS(0)).isEqualTo(60);
    }

    private static ClusterConfig restoreOneOfTwo(ClusterConfig base, String lost, @Nullable Integer leasesEndInS) {
        return new Amendment(base, List.of("a", "b"))
                .assign(
                        lost + "-2",
                        new Assignment(
                                true, List.of(lost), List.of(), null, leasesEndInS, ArchivedCell.of(lost, 1, 0, 7)));
    }

    private static ClusterConfig restore(ClusterConfig base, String heir, long lastSeq) {
        return new Amendment(base, List.of("all"))
                .assign(
                        heir,
                        new Assignment(true, List.of("a"), TENANTS, null, 60, ArchivedCell.of("all", 1, 0, lastSeq)));
    }
}
