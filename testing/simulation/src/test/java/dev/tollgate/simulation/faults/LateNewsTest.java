package dev.tollgate.simulation.faults;

import static dev.tollgate.simulation.faults.Regions.AP;
import static dev.tollgate.simulation.faults.Regions.EU;
import static dev.tollgate.simulation.faults.Regions.NA;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Message;
import dev.tollgate.model.Link;
import dev.tollgate.model.Query;
import dev.tollgate.model.Reasons;
import dev.tollgate.model.Site;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.replay.world.LeaderProcess;
import dev.tollgate.replay.world.Scheduler;
import dev.tollgate.replay.world.Watcher;
import dev.tollgate.simulation.ThreeContinents;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No query is refused for good on figures that other cells' doings have overtaken. */
class LateNewsTest {
    @ParameterizedTest
    @CsvSource({"0, 1", "1, 0", "1, 2"})
    void roomWhoseReleaseWasAcknowledgedIsThereHoweverOftenItWasFull(int holder, int asker) {
        Regions regions = new Regions();
        for (int round = 0; round < 3; round++) {
            String held = regions.admit(regions.pinned(holder, "na1", 320));
            regions.stage.runFor(1);
            assertThat(regions.reasonFor(regions.pinned(asker, "na1", 320))).isEqualTo(Reasons.NO_CAPACITY);
            regions.complete(held);
            assertThat(regions.fits(regions.pinned(asker, "na1", 320))).isTrue();
            regions.stage.runFor(1);
        }
    }

    @Test
    void andSoIsAQuota() {
        Regions regions = new Regions(new TenantLimit("default", 100.0, null, null));
        String held = regions.admit(regions.pinned(EU, "eu1", 100));
        regions.stage.runFor(1);
        regions.complete(held);
        assertThat(regions.fits(regions.pinned(AP, "ap1", 100))).isTrue();
    }

    @Test
    void aLoanThatMustFirstBeRecalledFromAfarIsDecidedInTimeAndServesAQueryThatMayWait() {
        Regions regions = new Regions(ThreeContinents.TOPOLOGY.links().stream()
                .map(link -> link.rttMs() < 50 ? link : new Link(link.a(), link.b(), 10, 0.05, 800))
                .toList());
        assertThat(regions.fits(regions.pinned(EU, "na1", 1))).isTrue();
        regions.stage.runFor(3);
        long sentAt = regions.stage.scheduler.now();
        assertThat(regions.reasonFor(regions.pinned(AP, "na1", 320))).isEqualTo(Reasons.UNREACHABLE);
        assertThat(regions.stage.scheduler.now() - sentAt).isLessThanOrEqualTo(2 * Scheduler.SECOND);
        assertThat(regions.reasonFor(regions.pinned(AP, "na1", 320).withMaxWaitS(3)))
                .isEqualTo("admitted");
    }

    /** Each quota is lent out in advance, so the first query that needs all of it waits for a recall. */
    @ParameterizedTest
    @ValueSource(ints = {NA, EU, AP})
    void aTenantsFirstQueryHasItsWholeQuotaAtAnyCellThoughItMayNotWait(int home) {
        Regions regions = new Regions(new TenantLimit("limited", 2.0, null, null));
        String site = regions.estate().site(4 * home).name();
        regions.admit(regions.pinned(home, site, 2));
        long start = regions.stage.scheduler.now();
        regions.admit(regions.pinned(home, site, 2));
        long between = regions.stage.scheduler.now();
        regions.admit(regions.pinned(home, site, 2).withTenant("limited"));

        double longestTripMs = ThreeContinents.TOPOLOGY.links().stream()
                .mapToDouble(Link::rttMs)
                .max()
                .orElseThrow();
        assertThat(regions.stage.scheduler.now() - between)
                .isLessThanOrEqualTo(2 * (between - start) + Scheduler.micros(2 * longestTripMs / 1e3));
    }

    /** Every round trip takes a few milliseconds, and gossip goes out ten times a second. */
    @Test
    void aRefusalAtAQuotaWaitsForNewsNoLongerThanTheManualSays() {
        Regions regions = new Regions(
                ThreeContinents.TOPOLOGY.links().stream()
                        .map(link -> new Link(link.a(), link.b(), 10, 0.05, 1))
                        .toList(),
                new TenantLimit("default", 100.0, null, null));
        regions.admit(regions.pinned(EU, "eu1", 100));
        regions.stage.runFor(1);
        long sentAt = regions.stage.scheduler.now();

        assertThat(regions.reasonFor(regions.pinned(AP, "ap1", 100))).isEqualTo(Reasons.OVER_QUOTA);
        assertThat(regions.stage.scheduler.now() - sentAt).isLessThan(Scheduler.micros(0.75));
    }

    /** Of the site's 320 cores 200 are in use and 100 are guaranteed, so only one of the three may have 20. */
    @Test
    void cellsThatRaceWhileAGuaranteeDrainsGiveAwayNoOther() {
        TenantLimit dashboard = Regions.guaranteed("dashboard", "na1", 100);
        Regions regions = new Regions(dashboard, Regions.guaranteed("etl", "na1", 200));
        regions.admit(regions.pinned(NA, "na1", 200).withTenant("etl").withLeaseS(600));
        regions.setTenants(dashboard, Regions.guaranteed("etl", "na1", 50));
        for (int cell : List.of(NA, EU, AP)) {
            regions.stage.submit(regions.pinned(cell, "na1", 20).withLeaseS(600));
        }
        regions.stage.runFor(3);

        assertThat(regions.fits(regions.pinned(NA, "na1", 100).withTenant("dashboard")))
                .isTrue();
    }

    /** What is said to be in use of the site, beyond what is of its pools, would come out of the guarantee. */
    @Test
    void cellsThatRaceForASitesSharedCoresHideNoGuaranteedOne() {
        Regions regions = new Regions(Regions.guaranteed("dashboard", "na1", 80));
        List<Integer> lines = IntStream.of(regions.estate().ownedBy(NA)).boxed().toList();
        int site = lines.indexOf(regions.estate().resourceIndex("na1"));
        List<Long> used = new ArrayList<>();
        regions.stage.watch(new Watcher() {
            @Override
            public void told(LeaderProcess leader, int cell, Message.Gossip gossip) {
                if (gossip.cell() == NA) {
                    used.add(leader.afresh(gossip, cell).asOwner().usedByOthers()[site]
                            + regions.stage.world.group(cell).books().loans().outstanding(lines.get(site), cell));
                }
            }
        });
        for (int query = 0; query < 300; query++) {
            regions.stage.submit(regions.pinned(query % 3, "na1", regions.stage.dice.between(20, 240))
                    .withLeaseS(1));
            regions.stage.runFor(0.05);
        }
        assertThat(used.stream().mapToLong(Long::longValue).max().orElseThrow()).isEqualTo(240_000);
    }

    @ParameterizedTest
    @ValueSource(strings = {"quota", "site", "site with a guarantee"})
    void ofTwoCellsThatEachHoldAPartOfWhatTheyNeedOneIsAdmitted(String what) {
        Regions regions = new Regions(
                what.equals("quota")
                        ? new TenantLimit("default", 100.0, null, null)
                        : Regions.guaranteed("other", what.equals("site") ? "na2" : "na1", 10));
        regions.move(NA, List.of(), what.equals("quota") ? List.of("default") : List.of(), null);
        for (int round = 1; round <= 5; round++) {
            List<Query> race = new ArrayList<>();
            for (int cell : List.of(EU, AP)) {
                String site =
                        what.equals("quota") ? regions.estate().site(4 * cell).name() : "na1";
                regions.fits(regions.pinned(cell, site, 1));
                race.add(regions.pinned(cell, site, what.equals("quota") ? 60 : 300));
            }
            regions.stage.runFor(3);
            race.forEach(regions.stage::submit);
            regions.stage.runFor(3);
            assertThat(race)
                    .filteredOn(query -> regions.read(query.id()).mayRun())
                    .hasSize(1);
            race.forEach(query -> regions.complete(query.id()));
        }
    }

    @Test
    void aCellThatHasHeardOfALaterTopologyDecidesByThat() {
        Regions regions = new Regions();
        regions.editSite("ap2", 10, Site.State.RETIRED);
        regions.cutOff(AP);
        regions.editSite("ap2", 10, Site.State.ACTIVE);
        regions.editSite("ap3", 10, Site.State.RETIRED);
        regions.stage.world.network().heal();
        while (regions.stage.world.group(AP).leader().peek().peers().stream().allMatch(peer -> peer.silent())) {
            regions.stage.runFor(0.001);
        }
        Query closed = regions.pinned(AP, "ap3", 1);
        regions.stage.submit(closed);
        assertThat(regions.fits(regions.pinned(AP, "ap2", 1))).isTrue();
        assertThat(regions.reasonFor(closed)).isEqualTo(Reasons.NEVER_FITS);
    }
}
