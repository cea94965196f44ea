package dev.tollgate.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.Decision;
import dev.tollgate.model.Input;
import dev.tollgate.model.Link;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.model.Reasons;
import dev.tollgate.model.Site;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.model.Topology;
import dev.tollgate.pricing.LearnedPricing;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Preemptible work, as the leader admits it. Each site has 100 cores, and those of g are all guaranteed, to two tenants. */
class PreemptibleTest {
    private static final double LONG_S = 1000;

    private final OneCell cell = new OneCell(
            new Topology(
                    List.of(new Site("a", "r", 1, 100), new Site("b", "r", 1, 100), new Site("g", "r", 1, 100)),
                    List.of(new Link("a", "b", 100, 1, 10), new Link("a", "g", 100, 1, 10)),
                    List.of(
                            new TenantLimit("capped", 50.0, null, null),
                            owner("left").toBuilder().parent("dept").build(),
                            owner("right"),
                            new TenantLimit("dept", null, null, null),
                            new TenantLimit("batch", null, null, null)
                                    .toBuilder()
                                            .parent("dept")
                                            .preemptible(true)
                                            .build())),
            LearnedPricing.policy());

    @AfterEach
    void noPlanFailed() {
        assertThat(cell.faults).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"true,", "true, 400", "false,", "false, 400"})
    void preemptibleWorkReservesNothingAndKeepsNoReservationOut(boolean canSlow, Double finishWithinS) {
        cell.submit(
                0,
                job("batch", 100, "a")
                        .withPreemptible(true)
                        .withCanSlow(canSlow)
                        .withFinishWithinS(finishWithinS),
                LONG_S);
        cell.submit(5, job("plain", 100, "a"), LONG_S);

        Placement batch = placementAt(5.2, "batch");
        assertThat(batch.floor()).isZero();
        assertThat(batch.reserved().millicores()).isEmpty();
        assertThat(batch.preemptible().canSlow()).isEqualTo(canSlow);
        assertThat(batch.deadline() == null).isEqualTo(finishWithinS == null);
        assertThat(placementAt(5.2, "plain").reserved().millicores()).containsEntry("a", 100_000L);
    }

    @ParameterizedTest
    @CsvSource({
        "batch, false, , false",
        "batch, false, false, false",
        "batch, false, true, true",
        "batch, true, false, true",
        "other, false, , true"
    })
    void aCallerIsToldToRunWithNothingReservedOnlyIfItsQuerySaysThatItFollowsSpeeds(
            String tenant, boolean preemptible, Boolean canSlow, boolean mayRun) {
        Query query = job("q", 100, "a")
                .withTenant(tenant)
                .withPreemptible(preemptible)
                .withCanSlow(canSlow);
        List<Answer> answers = new ArrayList<>();
        cell.submit(0, query, LONG_S);
        cell.at(1, () -> cell.leader.request(new Request.Renew("q"), answers::add, cell.now()));
        cell.runUntil(2);
        answers.add(cell.results.get("q").answer());

        assertThat(answers).hasSize(2).allSatisfy(answer -> {
            assertThat(((Answer.Recorded) answer).record().promisesTime()).isTrue();
            assertThat(((Answer.Recorded) answer).record().mayRun()).isEqualTo(mayRun);
        });
    }

    @Test
    void atAFullSiteWorkThatCanSlowTakesItsChanceAndRigidWorkIsRefused() {
        cell.submit(0, job("full", 100, "a"), LONG_S);
        cell.submit(1, job("slows", 10, "a").withPreemptible(true), LONG_S);
        cell.submit(1, rigid("rigid", 10, "a"), LONG_S);

        assertThat(placementAt(1.2, "slows").floor()).isZero();
        assertThat(cell.results.get("rigid").outcome()).isEqualTo(Reasons.NO_CAPACITY);
    }

    @Test
    void rigidWorkThatWaitsIsAdmittedAsSoonAsOtherPreemptibleWorkEnds() {
        cell.submit(0, rigid("first", 100, "a"), 100);
        for (int next = 0; next < 10; next++) {
            cell.submit(1, rigid("next" + next, 10, "a").withMaxWaitS(500), LONG_S);
        }
        cell.runUntil(130);

        for (int next = 0; next < 10; next++) {
            assertThat(cell.results.get("next" + next).atS()).isBetween(100.0, 100.9);
        }
    }

    @Test
    void aReservationGoesWhereItStopsNothingIfThatCostsNoMore() {
        cell.submit(0, job("busy", 30, "b"), LONG_S);
        cell.submit(0, rigid("batch", 100, "a"), LONG_S);
        cell.submit(5, job("plain", 20, "a", "b").withValue(100), LONG_S);

        assertThat(placementAt(6, "plain").reserved().millicores()).containsOnlyKeys("b");
    }

    @Test
    void aQueryThatFitsOnlyWithAnothersIdleGuaranteeIsAdmittedIfItMayRunOnSpare() {
        cell.submit(0, job("plain", 60, "g").withTenant("left"), 1);
        cell.submit(2, rigid("rigid", 60, "g").withTenant("left"), 1);
        cell.submit(4, job("deadline", 60, "g").withTenant("left").withFinishWithinS(110.0), 1);

        assertThat(placementAt(6, "rigid").floor()).isZero();
        assertThat(placementAt(6, "deadline").floor()).isZero();
        assertThat(cell.results.get("plain").outcome()).isEqualTo(Reasons.NEVER_FITS);
        assertThat(((Decision.Rejection) cell.results.get("plain").decision()).message())
                .contains("make it preemptible");
    }

    @Test
    void aPreemptibleTenantsQueryIsRigidUnlessItSaysThatItCanSlow() {
        cell.submit(0, job("silent", 10, "a").withTenant("batch"), LONG_S);
        cell.submit(0, job("slows", 10, "a").withTenant("batch").withCanSlow(true), LONG_S);

        assertThat(placementAt(1, "silent").rigid()).isTrue();
        assertThat(placementAt(1, "slows").preemptible().canSlow()).isTrue();
    }

    @Test
    void aSiblingIsAdmittedOnAnIdleGuaranteeThatAnOutsiderUses() {
        cell.submit(0, job("outsider", 100, "g").withPreemptible(true).withValue(1000), LONG_S);
        cell.submit(1, rigid("stranger", 45, "g").withTenant("other"), LONG_S);
        cell.submit(2, job("sibling", 45, "g").withTenant("batch"), LONG_S);

        assertThat(placementAt(3, "sibling").rigid()).isTrue();
        assertThat(cell.results.get("stranger").outcome()).isEqualTo(Reasons.NO_CAPACITY);
    }

    @Test
    void aQuotaCountsPreemptibleWorkAtFullSpeed() {
        cell.submit(0, job("first", 40, "a").withTenant("capped").withPreemptible(true), LONG_S);
        cell.submit(1, job("second", 40, "b").withTenant("capped").withPreemptible(true), LONG_S);
        cell.runUntil(3);

        assertThat(cell.results.get("second").outcome()).isEqualTo(Reasons.OVER_QUOTA);
    }

    @Test
    void aPreemptibleReplacementCountsOnTheOldQuerysRoomButReservesNone() {
        cell.submit(0, job("reserved", 100, "a"), LONG_S);
        cell.submit(0, rigid("rigid", 100, "b"), LONG_S);
        cell.submit(1, rigid("smaller", 80, "a").withReplaces("reserved"), LONG_S);
        cell.submit(1, rigid("again", 80, "b").withReplaces("rigid"), LONG_S);

        assertThat(placementAt(2, "smaller").reserved().millicores()).isEmpty();
        assertThat(placementAt(2, "again").rigid()).isTrue();
    }

    private Placement placementAt(double atS, String id) {
        cell.runUntil(atS);
        return ((Decision.Admission) cell.results.get(id).decision()).placement();
    }

    private static TenantLimit owner(String name) {
        return new TenantLimit(name, null, null, null, null, null, null, null, null, Map.of("g", 50.0));
    }

    private static Query rigid(String id, double cores, String site) {
        return job(id, cores, site).withPreemptible(true).withCanSlow(false);
    }

    private static Query job(String id, double cores, String... sites) {
        return Query.of(id, 100, List.of(new Input("", List.of(sites), 0, cores, 0, false, null, List.of(sites))));
    }
}
