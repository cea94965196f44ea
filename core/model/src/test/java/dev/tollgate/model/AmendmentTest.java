package dev.tollgate.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Three cells, na, eu and ap, each with one site of its own name and a 1. */
class AmendmentTest {
    private static final int NA = 0;
    private static final int EU = 1;
    private static final int AP = 2;
    private static final List<Site> SITES = Stream.of("na", "eu", "ap")
            .map(region -> new Site(region + 1, region, 1, 8))
            .toList();
    private static final List<Link> LINKS = List.of(link("na1", "eu1", 80), link("eu1", "ap1", 150));
    private static final ClusterConfig FIRST = ClusterConfig.found(new Topology(SITES, LINKS, List.of(quota("red"))));
    private static final Topology WITH_DXB = new Topology(
            Stream.concat(SITES.stream(), Stream.of(new Site("dxb", "eu", 1, 8)))
                    .toList(),
            Stream.concat(LINKS.stream(), Stream.of(link("eu1", "dxb", 10), link("ap1", "dxb", 20)))
                    .toList(),
            FIRST.topology().tenants());

    @Test
    void theVersionThatRaisesTheLevelListsTheGuaranteeRaisesThatItsAuthorHasSeen() {
        TenantLimit red = new TenantLimit("red", null, null, null, null, null, null, null, null, Map.of("eu1", 2.0));
        ClusterConfig old = FIRST.foundedAt(FeatureLevel.ONE).amend(new Topology(SITES, LINKS, List.of(red)));
        List<GuaranteeRaise> seen = List.of(new GuaranteeRaise(Guarantees.ownPool("eu1", "red"), 2000));
        assertThat(GuaranteeRaise.knownUnder(new Estate(old), List.of())).isEmpty();

        ClusterConfig two = new Amendment(new Estate(old), List.of(), seen).raise(FeatureLevel.TWO);
        assertThat(GuaranteeRaise.knownUnder(new Estate(two), List.of())).isEqualTo(seen);
        assertThat(new Amendment(new Estate(two), List.of(), seen)
                        .raise(FeatureLevel.THREE)
                        .owners()
                        .raises())
                .isEqualTo(two.owners().raises());
    }

    @Test
    void aSuccessorUsesNoNumberThatALostCellMayHave() {
        assertThat(FIRST.amend(WITH_DXB).version()).isEqualTo(2);
        ClusterConfig second = new Amendment(FIRST, List.of("na")).edit(WITH_DXB);
        assertThat(second.version()).isEqualTo(1_000_001);
        assertThat(new Amendment(second, List.of("na")).edit(WITH_DXB).version())
                .isEqualTo(1_000_002);
    }

    @Test
    void aNewSiteInAFencedRegionJoinsTheNearestLivingCell() {
        assertThat(new Estate(FIRST.amend(WITH_DXB)).homeOf("q@dxb")).isEqualTo(EU);
        assertThat(new Estate(new Amendment(FIRST, List.of("eu")).edit(WITH_DXB)).homeOf("q@dxb"))
                .isEqualTo(AP);
    }

    @Test
    void noNewQuotaFallsToAFencedCell() {
        Topology edited = new Topology(
                SITES,
                LINKS,
                Stream.of("red", "a", "b", "c").map(AmendmentTest::quota).toList());
        Estate estate = new Estate(new Amendment(FIRST, List.of("ap")).edit(edited));
        assertThat(Stream.of("a", "b", "c").map(tenant -> owner(estate, "cores:" + tenant)))
                .doesNotContain(AP);
    }

    @Test
    void aFencedCellsQuotaComesBackOnlyByAMove() {
        assertThat(owner(new Estate(FIRST), "cores:red")).isEqualTo(EU);
        Amendment lifted = new Amendment(FIRST.amend(new Topology(SITES, LINKS)), List.of("eu"));
        assertThatThrownBy(() -> lifted.edit(FIRST.topology())).hasMessageContaining("tollgate cell move");
        ClusterConfig moved =
                new Amendment(FIRST, List.of("eu")).assign("ap", taking(false, List.of(), List.of("red")));
        assertThat(owner(new Estate(moved), "cores:red")).isEqualTo(AP);
    }

    @Test
    void aSiteThatMovesKeepsTheHomeOfItsIds() {
        ClusterConfig moved = new Amendment(FIRST, List.of()).assign("na", taking(false, List.of("eu1"), List.of()));
        Estate estate = new Estate(moved);
        assertThat(Stream.of("eu1", "eu1>na1", "eu1>ap1").map(name -> owner(estate, name)))
                .containsOnly(NA);
        assertThat(estate.resource(new Estate(FIRST).resourceIndex("eu1")))
                .matches(closed -> closed.owner() == EU && closed.capacity() == 0);
        assertThat(estate.homeOf("q@eu1")).isEqualTo(EU);
        assertThat(estate.homeOf("q" + estate.suffix(estate.siteIndex("eu1"), NA)))
                .isEqualTo(NA);
        assertThat(new Amendment(moved, List.of()).assign("na", taking(false, List.of("eu1"), List.of())))
                .isSameAs(moved);
    }

    @Test
    void aNewCellTakesNoIdAndNoQuotaFromTheOthers() {
        Estate before = new Estate(FIRST);
        Estate after = new Estate(new Amendment(FIRST, List.of())
                .assign("me", new Assignment(true, List.of("dxb"), null, WITH_DXB, null)));
        assertThat(after.homeOf("q@dxb")).isEqualTo(3);
        assertThat(after.moves()).isEmpty();
        assertThat(IntStream.range(0, 100)).allMatch(id -> after.homeOf("q" + id) == before.homeOf("q" + id));
        assertThat(owner(after, "cores:red")).isEqualTo(EU);
    }

    @Test
    void aRebuiltRegionNeedsANewCellAndItsOldIdsStayWithTheLostOne() {
        Assignment rebuilt = taking(true, List.of("eu1"), List.of());
        assertThatThrownBy(() -> new Amendment(FIRST, List.of("eu")).assign("eu", rebuilt))
                .hasMessageContaining("is fenced");
        Estate estate = new Estate(new Amendment(FIRST, List.of("eu")).assign("eu-2", rebuilt));
        assertThat(List.of(estate.homeOf("q@eu1"), estate.homeOf("q@eu1:3"))).containsExactly(EU, 3);
        assertThat(Stream.of("q@eu1:4", "q@eu1:", "q@eu1:03", "q@eu1:x")).noneMatch(estate::knowsHomeOf);
    }

    @Test
    void theWaitForAFencedCellCanBeShortened() {
        ClusterConfig slow = new Amendment(FIRST, List.of("eu")).assign("ap", taking(false, List.of("eu1"), List.of()));
        Assignment word = new Assignment(false, List.of(), List.of(), null, 30);
        ClusterConfig quick = new Amendment(slow, List.of("eu")).assign("ap", word);
        Estate estate = new Estate(quick);
        assertThat(estate.moveTo(estate.resourceIndex("eu1")))
                .matches(move -> move.leasesEndInS() == 30 && move.version() == FIRST.version());
        assertThat(quick.resources()).as("nothing is closed again").isEqualTo(slow.resources());
        assertThat(new Amendment(quick, List.of("eu")).assign("ap", word)).isSameAs(quick);
    }

    @Test
    void aLongerWordAboutTheSameCellsIsRefusedWhateverElseItMoves() {
        ClusterConfig quick = new Amendment(FIRST.amend(WITH_DXB), List.of("eu"))
                .assign("ap", new Assignment(false, List.of("eu1"), List.of(), null, 60));
        for (List<String> sites : List.of(List.<String>of(), List.of("eu1"), List.of("dxb"))) {
            assertThatThrownBy(() -> new Amendment(quick, List.of("eu"))
                            .assign("ap", new Assignment(false, sites, List.of(), null, 3600)))
                    .hasMessageContainingAll("leases_end_in_s", "60 s that eu1 was given");
        }
    }

    @Test
    void aCellThatIsFencedLaterCanBeGivenALongerWord() {
        ClusterConfig quick = new Amendment(FIRST, List.of("eu"))
                .assign("ap", new Assignment(false, List.of("eu1"), List.of(), null, 60));
        Estate estate = new Estate(new Amendment(quick, List.of("na", "eu"))
                .assign("ap", new Assignment(false, List.of("na1"), List.of(), null, 3600)));
        assertThat(estate.moves()).allMatch(move -> move.leasesEndInS(NA) == 3600);
    }

    @Test
    void theWordAboutAFencedCellAlsoShortensTheWaitOfAnEarlierHeir() {
        ClusterConfig early =
                new Amendment(FIRST.amend(WITH_DXB), List.of()).assign("na", taking(false, List.of("dxb"), List.of()));
        Assignment word = new Assignment(false, List.of("eu1"), List.of(), null, 30);
        Estate estate = new Estate(new Amendment(early, List.of("eu")).assign("ap", word));
        assertThat(owner(estate, "dxb")).isEqualTo(NA);
        assertThat(estate.moveTo(estate.resourceIndex("dxb")).leasesEndInS()).isEqualTo(30);
    }

    private static Assignment taking(boolean create, List<String> sites, List<String> tenants) {
        return new Assignment(create, sites, tenants, null, null);
    }

    private static int owner(Estate estate, String resource) {
        return estate.resource(estate.resourceIndex(resource)).owner();
    }

    private static TenantLimit quota(String tenant) {
        return new TenantLimit(tenant, 4.0, null, null);
    }

    private static Link link(String a, String b, double rttMs) {
        return new Link(a, b, 10, 0.02, rttMs);
    }

    @Test
    void addingACellAgainUndoesNothing() {
        Assignment adding = new Assignment(true, List.of("dxb"), List.of(), WITH_DXB, null);
        ClusterConfig later =
                new Amendment(FIRST, List.of()).assign("me", adding).amend(WITH_DXB.withAdmissionUsd(5.0));
        assertThat(new Amendment(later, List.of()).assign("me", adding)).isEqualTo(later);
        ClusterConfig moved = new Amendment(later, List.of()).assign("eu", taking(false, List.of("dxb"), List.of()));
        assertThatThrownBy(() -> new Amendment(moved, List.of()).assign("me", adding))
                .hasMessageContaining("exists already");
    }

    @Test
    void aTopologyWhoseNamesNoNodeCouldHoldIsRefused() {
        List<TenantLimit> tenants = IntStream.range(0, 1000)
                .mapToObj(number -> new TenantLimit(number + "x".repeat(1000), 1.0, 1.0, null))
                .toList();
        ClusterConfig config = FIRST;
        for (String round : List.of("a", "b", "c", "d")) {
            config = config.amend(
                    new Topology(SITES, LINKS, renamed(tenants, round).subList(0, 950)));
        }
        ClusterConfig full = config;
        assertThatThrownBy(() -> full.amend(new Topology(SITES, LINKS, tenants)))
                .hasMessageContaining("16 MiB");
        assertThat(full.amend(FIRST.topology()).topology()).isEqualTo(FIRST.topology());
    }

    @Test
    void moreGuaranteesThanALeaderCanKeepUpWithAreRefused() {
        ClusterConfig full = ClusterConfig.found(guaranteeing(0, 20));

        assertThatThrownBy(() -> ClusterConfig.found(guaranteeing(0, 21))).hasMessageContaining("21000 guarantees");
        assertThatThrownBy(() -> full.amend(guaranteeing(20, 21))).hasMessageContaining("21000 guarantees");
        assertThat(full.amend(guaranteeing(0, 1)).amend(guaranteeing(0, 20)).topology())
                .isEqualTo(full.topology());
    }

    /** Each of 1,000 tenants has a core at each of those sites. */
    private static Topology guaranteeing(int firstSite, int endSite) {
        Map<String, Double> cores =
                IntStream.range(firstSite, endSite).boxed().collect(Collectors.toMap(site -> "s" + site, site -> 1.0));
        return new Topology(
                IntStream.range(0, 21)
                        .mapToObj(site -> new Site("s" + site, "r", 100, 10))
                        .toList(),
                List.of(),
                IntStream.range(0, 1000)
                        .mapToObj(tenant ->
                                new TenantLimit("t" + tenant, null, null, null, null, null, null, null, null, cores))
                        .toList());
    }

    private static List<TenantLimit> renamed(List<TenantLimit> tenants, String prefix) {
        return tenants.stream()
                .map(tenant -> new TenantLimit(prefix + tenant.name(), 1.0, 1.0, null))
                .toList();
    }

    @Test
    void versionsJumpAtAFenceAfterARestoreToo() {
        ClusterConfig founded = ClusterConfig.found(
                new Topology(List.of(new Site("a", "eu", 1, 8), new Site("b", "us", 1, 8)), List.of()));
        ClusterConfig restored = new Amendment(founded, List.of()).renumber(1, 7);
        List<String> fenced = List.of(founded.cells().get(0).name());

        ClusterConfig next = new Amendment(restored, fenced).edit(founded.topology());

        assertThat(next.version()).isEqualTo(10_001_000_001L);
    }

    @Test
    void belowLevelFourEachRestorePassesAllEarlierVersionsHoweverManyThereAre() {
        ClusterConfig backup = ClusterConfig.found(new Topology(List.of(new Site("a", "eu", 1, 8)), List.of()))
                .foundedAt(FeatureLevel.THREE);
        long lost = backup.version();

        for (int overrides = 1; overrides < 100; overrides++) {
            assertThat(Amendment.predates(backup, 0, overrides)).isTrue();
            ClusterConfig lowest = new Amendment(backup, List.of()).renumber(overrides, 0);
            ClusterConfig highest = new Amendment(backup, List.of()).renumber(overrides, -1);

            assertThat(lowest.version()).isGreaterThan(lost);
            assertThat(Amendment.predates(lowest, 0, overrides)).isFalse();
            assertThat(Amendment.predates(highest, 0, overrides)).isFalse();
            assertThat(Amendment.predates(highest, 0, overrides + 1)).isTrue();
            lost = highest.version() + 5000;
        }
    }
}
