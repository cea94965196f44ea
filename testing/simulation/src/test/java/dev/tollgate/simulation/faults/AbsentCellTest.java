package dev.tollgate.simulation.faults;

import static dev.tollgate.simulation.faults.Regions.AP;
import static dev.tollgate.simulation.faults.Regions.EU;
import static dev.tollgate.simulation.faults.Regions.NA;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.ledger.Batch;
import dev.tollgate.ledger.Entry;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Link;
import dev.tollgate.model.QueryRecord;
import dev.tollgate.model.Reasons;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.replay.world.Scheduler;
import dev.tollgate.replay.world.Tampering;
import dev.tollgate.simulation.ThreeContinents;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What tenants and holders keep while another cell, or their own leader, is lost. */
class AbsentCellTest {
    @Test
    void aLeaseWhoseLoanHasLapsedMayNotRun() {
        Regions regions = new Regions();
        String id = regions.admit(regions.pinned(AP, "eu2", 320).withLeaseS(100));
        regions.cutOff(AP);
        regions.stage.runFor(50);
        regions.renew(id);
        // With no leader, its lease time stands still while the owner's runs on.
        for (int second = 0; second < 70; second++) {
            regions.stage.world.group(AP).leader().pause();
            regions.stage.runFor(1);
        }
        regions.admit(regions.pinned(EU, "eu2", 320));
        regions.stage.world.group(AP).elect(1, 0);
        regions.stage.runFor(1);

        QueryRecord record = regions.read(id);
        assertThat(record.lease().remainingS()).isZero();
        assertThat(record.mayRun()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {30, 600})
    void aNewLeaderKeepsALeaseWhoseOwnerIsAway(int leaseS) {
        Regions regions = new Regions();
        String id = regions.admit(regions.pinned(AP, "eu2", 100).withLeaseS(leaseS));
        regions.stage.runFor(1);
        regions.cutOff(EU);
        for (int round = 1; round <= 5; round++) {
            regions.stage.runFor(8);
            regions.stage.world.group(AP).elect(round % 3, 0);
            assertThat(regions.renew(id).lease().remainingS()).isGreaterThan(0.9 * leaseS - 5);
        }
        regions.stage.world.network().heal();
        regions.stage.runFor(2);
        assertThat(regions.renew(id).lease().remainingS()).isGreaterThan(0.99 * leaseS);
    }

    @Test
    void aNewLeaderPromisesNoMoreThanTheRestOfTheTerm() {
        Regions regions = new Regions();
        String id = regions.admit(regions.pinned(AP, "eu2", 100).withLeaseS(60));
        long cutAt = regions.stage.scheduler.now();
        regions.cutOff(EU);
        regions.stage.runFor(35);
        regions.renew(id);
        regions.stage.runFor(35);
        regions.stage.world.group(AP).elect(1, 0);
        regions.stage.runFor(1);

        double leftS = 90 - Scheduler.seconds(regions.stage.scheduler.now() - cutAt);
        assertThat(regions.renew(id).lease().remainingS()).isBetween(leftS - 3, leftS + 0.5);
    }

    @Test
    void aBorrowedBudgetIsSpentWhileItsOwnerIsAway() {
        Regions regions = new Regions(Regions.withDailyBudget("default", 25));
        int owner = regions.ownerOf("usd-day:default");
        int borrower = (owner + 1) % 3;
        regions.admit(regions.costing(borrower, 0.002));
        regions.stage.runFor(2);
        regions.cutOff(owner);
        for (int round = 0; round < 10; round++) {
            regions.stage.runFor(20);
            regions.admit(regions.costing(borrower, 0.002));
            regions.stage.world.group(borrower).elect(round % 3, 0);
        }
    }

    @ParameterizedTest
    @CsvSource({"10, 2", "200, 2", "2000, 20"})
    void theOwnerOfAnIdleQuotaKeepsAShareWhenItIsCutOff(double quota, double share) {
        Regions regions = new Regions(new TenantLimit("default", quota, null, null));
        int owner = regions.ownerOf("cores:default");
        regions.stage.runFor(40);
        regions.cutOff(owner);
        for (int round = 0; round < 6; round++) {
            assertThat(regions.fits(regions.pinned(
                            owner, regions.estate().site(4 * owner).name(), share)))
                    .isTrue();
            regions.stage.runFor(20);
        }
        QueryRecord whole = regions.submit(
                regions.pinned(owner, regions.estate().site(4 * owner).name(), share + 1));
        assertThat(((Decision.Rejection) whole.decision()).message()).contains("a cell that does not answer");
    }

    @Test
    void theOwnerOfAQuotaKeepsAThirdIfItsTenantHasRunThereInTheLastMinutes() {
        Regions regions = new Regions(new TenantLimit("default", 90.0, null, null));
        int owner = regions.ownerOf("cores:default");
        String site = regions.estate().site(4 * owner).name();
        assertThat(regions.fits(regions.pinned(owner, site, 1))).isTrue();
        regions.stage.runFor(290);
        regions.cutOff(owner);
        assertThat(regions.fits(regions.pinned(owner, site, 30))).isTrue();
    }

    @Test
    void aCutOffBorrowerKeepsTheShareOfTheQuotaThatItLastKnew() {
        Regions regions = new Regions(new TenantLimit("default", 200.0, null, null));
        regions.move(NA, List.of(), List.of("default"), null);
        String id = regions.admit(regions.pinned(AP, "ap0", 90));
        regions.cutOff(AP);
        regions.setTenants(new TenantLimit("default", 110.0, null, null));
        assertThat(regions.keeps(id, 120)).isTrue();
        assertThat(regions.fits(regions.pinned(NA, "na0", 21))).isFalse();
        assertThat(regions.fits(regions.pinned(NA, "na0", 10))).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"other, 80", "dashboard, 78"})
    void aLostBorrowerKeepsOfAGuaranteeOnlyWhatItsTenantRunsThere(String borrowing, int left) {
        Regions regions = new Regions(Regions.guaranteed("dashboard", "na1", 80));
        regions.admit(regions.pinned(AP, "na1", 1).withTenant(borrowing));
        regions.admit(regions.pinned(AP, "na1", 1).withTenant(borrowing));
        regions.stage.runFor(2);
        regions.cutOff(AP);
        regions.stage.runFor(1);
        for (int cores = 128; cores >= 1; cores /= 2) {
            regions.submit(regions.pinned(NA, "na1", cores).withLeaseS(60));
        }

        regions.admit(regions.pinned(NA, "na1", left).withTenant("dashboard"));
    }

    @Test
    void aSiteAndItsPoolAreBorrowedInOneRound() {
        List<Link> far = ThreeContinents.TOPOLOGY.links().stream()
                .map(link -> link.rttMs() < 100 ? link : new Link(link.a(), link.b(), 10, 0.05, 400))
                .toList();
        Regions regions = new Regions(far, Regions.guaranteed("dashboard", "na1", 80));
        for (int round = 0; round < 4; round++) {
            assertThat(regions.fits(regions.pinned(EU, "na1", 1))).isTrue();
            regions.stage.runFor(3);
            assertThat(regions.fits(regions.pinned(AP, "na1", 240))).isTrue();
            regions.stage.runFor(3);
            assertThat(regions.fits(regions.pinned(EU, "na1", 320).withTenant("dashboard")))
                    .isTrue();
            regions.stage.runFor(3);
        }
    }

    @Test
    void aQueryThatNeedsAnotherTenantsGuaranteeNeverFits() {
        Regions regions = new Regions(Regions.guaranteed("dashboard", "na1", 80));
        for (int query = 0; query < 50; query++) {
            assertThat(regions.reasonFor(regions.pinned(NA, "na1", 241).withMaxWaitS(600)))
                    .isEqualTo(Reasons.NEVER_FITS);
        }
        regions.admit(regions.pinned(NA, "na1", 10).withValue(1));
        assertThat(regions.reasonFor(regions.pinned(NA, "na1", 320).withTenant("dashboard")))
                .isEqualTo(Reasons.NO_CAPACITY);
    }

    @Test
    void theLoanOfACellThatNeverAskedForATermLapsesToo() {
        Regions regions = new Regions();
        regions.stage.world.setTampering(new Tampering() {
            @Override
            public Batch logged(Batch batch) {
                return new Batch(
                        batch.epoch(),
                        batch.seq(),
                        batch.timeMs(),
                        batch.entries().stream()
                                .map(entry -> entry instanceof Entry.GrantTerm ? new Entry.Barrier() : entry)
                                .toList());
            }
        });
        regions.stage.submit(regions.pinned(AP, "eu2", 300));
        regions.stage.runFor(0.5);
        regions.cutOff(AP);
        regions.stage.runFor(80);
        assertThat(regions.fits(regions.pinned(EU, "eu2", 100))).isFalse();
        regions.stage.runFor(15);
        assertThat(regions.fits(regions.pinned(EU, "eu2", 320))).isTrue();
    }
}
