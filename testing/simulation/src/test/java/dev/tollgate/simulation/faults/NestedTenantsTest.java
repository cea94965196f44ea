package dev.tollgate.simulation.faults;

import static dev.tollgate.model.TenantLimit.named;
import static dev.tollgate.simulation.faults.Regions.AP;
import static dev.tollgate.simulation.faults.Regions.EU;
import static dev.tollgate.simulation.faults.Regions.NA;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.model.Actual;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Lease;
import dev.tollgate.model.Query;
import dev.tollgate.model.TenantLimit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A department and its teams, in three cells. */
class NestedTenantsTest {
    private static final TenantLimit TAX = named("tax").parent("finance").build();
    private static final TenantLimit AUDIT = named("audit").parent("finance").build();

    @Test
    void aDepartmentsQuotaBindsItsTeamsInEveryCellAndIsNamed() {
        Regions regions = new Regions(
                named("finance").maxCores(100.0).build(),
                TAX.toBuilder().maxCores(70.0).build(),
                AUDIT);
        String first = regions.admit(regions.pinned(NA, "na0", 60).withTenant("tax"));
        assertThat(refusal(regions, regions.pinned(EU, "eu0", 11).withTenant("tax"))
                        .message())
                .contains("cores:tax");
        regions.admit(regions.pinned(EU, "eu0", 40).withTenant("audit"));

        Decision.Rejection refusal =
                refusal(regions, regions.pinned(AP, "ap0", 1).withTenant("tax"));
        assertThat(refusal.blockedBy()).containsExactly(new Decision.Blocker("cores:finance", 1000, 0));
        assertThat(refusal.message()).startsWith("The tenant is under finance, whose other queries hold");

        regions.complete(first);
        regions.admit(regions.pinned(AP, "ap0", 60).withTenant("finance").withMaxWaitS(5));
    }

    @Test
    void aDepartmentsBudgetAndCapsBindItsTeams() {
        Regions regions =
                new Regions(named("finance").maxDailyUsd(1.0).maxLeaseS(10.0).build(), TAX, AUDIT);
        regions.admit(regions.costing(NA, 0.6).withTenant("tax"));

        assertThat(refusal(regions, regions.costing(EU, 0.6).withTenant("audit"))
                        .message())
                .contains("usd-day:finance");
        assertThat(refusal(regions, regions.pinned(EU, "eu0", 1).withTenant("audit"))
                        .message())
                .contains("finance's max_lease_s");
    }

    @Test
    void aTeamUsesItsOwnGuaranteeAndThenItsDepartmentsButNotItsSiblings() {
        Regions regions = new Regions(
                Regions.guaranteed("finance", "eu0", 100),
                TAX.toBuilder().guaranteedCores(Map.of("eu0", 50.0)).build(),
                AUDIT);
        regions.admit(regions.pinned(EU, "eu0", 170));
        assertThat(regions.fits(regions.pinned(EU, "eu0", 1))).isFalse();
        assertThat(regions.reasonFor(regions.pinned(AP, "eu0", 271).withTenant("audit")))
                .isEqualTo("never_fits");
        assertThat(regions.reasonFor(regions.pinned(AP, "eu0", 101).withTenant("audit")))
                .isEqualTo("no_capacity");

        regions.admit(regions.pinned(NA, "eu0", 80).withTenant("tax").withValue(0.001));
        regions.admit(regions.pinned(AP, "eu0", 70).withTenant("audit").withValue(0.001));
        assertThat(regions.fits(regions.pinned(EU, "eu0", 1).withTenant("tax"))).isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 5})
    void cellsThatRaceForMaxRunningAtTwoLevelsAdmitExactlyThatMany(int most) {
        Regions regions = new Regions(
                named("finance").maxRunning(most).build(),
                TAX.toBuilder().maxRunning(most).build());
        List<String> admitted = new ArrayList<>();
        for (int query = 0; query < 18; query++) {
            submitToWait(regions, query % 3, admitted);
        }

        for (int ended = 0; ended < 6; ended++) {
            regions.stage.runFor(3);
            assertThat(admitted).hasSize(most + ended);
            regions.complete(admitted.get(ended));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {NA, EU, AP})
    void ofTwoCellsThatWaitForTheLastOfSeveralQuotasOneGetsThemAll(int holding) {
        Regions regions = new Regions(
                named("company").maxRunning(1).build(),
                named("finance").parent("company").maxRunning(1).build(),
                TAX.toBuilder().maxCores(1.0).maxRunning(1).build());
        List<String> admitted = new ArrayList<>();
        for (int next = 0; next < 3; next++) {
            submitToWait(regions, (holding + next) % 3, admitted);
            regions.stage.runFor(2);
        }

        for (int ended = 0; ended < 2; ended++) {
            regions.complete(admitted.get(ended));
            regions.stage.runFor(3);
            assertThat(admitted).hasSize(ended + 2);
        }
    }

    @Test
    void oneEndWakesAWaiterUnderALargeMaxRunning() {
        Regions regions = new Regions(named("finance").maxRunning(200).build(), TAX);
        List<String> admitted = new ArrayList<>();
        for (int query = 0; query < 201; query++) {
            submitToWait(regions, regions.ownerOf("running:finance"), admitted);
        }
        regions.stage.runFor(25.3);

        regions.complete(admitted.get(0));
        regions.stage.runFor(0.5);
        assertThat(admitted).hasSize(201);
    }

    @Test
    void aReplacementTakesTheOldQuerysPlaceUnderMaxRunning() {
        Regions regions = new Regions(named("finance").maxRunning(1).build(), TAX);
        String old = regions.admit(regions.pinned(AP, "ap0", 1).withTenant("tax"));

        regions.admit(regions.pinned(AP, "ap0", 2).withTenant("tax").withReplaces(old));
        assertThat(regions.reasonFor(regions.pinned(AP, "ap0", 1).withTenant("tax")))
                .isEqualTo("over_quota");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void noRenewalResumeOrReplacementGetsPastMaxRunS(int newCores) {
        Regions regions = new Regions(named("finance").maxRunS(10.0).build(), TAX);
        String old = regions.admit(regions.pinned(NA, "eu0", 2).withTenant("tax"));
        assertThat(regions.read(old).lease().remainingS()).isBetween(9.0, 10.0);
        regions.stage.runFor(4);
        assertThat(regions.renew(old).lease().remainingS()).isBetween(4.5, 6.0);

        String next = regions.admit(
                regions.pinned(NA, "eu0", newCores).withTenant("tax").withReplaces(old));
        regions.ask(next, new Request.Resume(next, "heir", 10_000));
        assertThat(regions.renew(next).lease().remainingS()).isBetween(4.0, 6.0);
        regions.stage.runFor(6);
        assertThat(regions.read(next).lease().state()).isEqualTo(Lease.State.EXPIRED);
        assertThat(regions.fits(regions.pinned(EU, "eu0", 320))).isTrue();
    }

    @Test
    void aQueryWithAFarDeadlineIsPacedToEndWithinMaxRunS() {
        Regions regions = new Regions(named("finance").maxRunS(20.0).build(), TAX);
        for (int run = 0; run < 70; run++) {
            String id = regions.admit(regions.pinned(NA, "na0", 1).withTenant("tax"));
            regions.ask(id, new Request.Complete(id, new Actual(null, null).withFullSpeedS(8.0)));
        }

        Query patient = regions.pinned(NA, "na0", 1).withTenant("tax").withFinishWithinS(800.0);
        assertThat(((Decision.Admission) regions.submit(patient).decision())
                        .placement()
                        .floor())
                .isBetween(0.4, 0.9);
    }

    private static void submitToWait(Regions regions, int cell, List<String> admitted) {
        Query query = regions.pinned(cell, List.of("na0", "eu0", "ap0").get(cell), 1)
                .withTenant("tax")
                .withMaxWaitS(600);
        regions.stage.world.group(cell).leader().request(new Request.Submit(query, 600_000), answer -> {
            if (answer instanceof Answer.Recorded recorded && recorded.record().mayRun()) {
                admitted.add(query.id());
            }
        });
    }

    private static Decision.Rejection refusal(Regions regions, Query query) {
        return (Decision.Rejection) regions.submit(query).decision();
    }
}
