package dev.tollgate.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.tollgate.model.Actual;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Event;
import dev.tollgate.model.Input;
import dev.tollgate.model.Link;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.model.Reasons;
import dev.tollgate.model.Site;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.model.Topology;
import dev.tollgate.pricing.LearnedPricing;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Floors and spare, as the leader gives them. Site a has 100 cores, and b has 100 of which 60 are guaranteed. */
class DeadlinesTest {
    private static final double LONG_S = 1000;

    private final OneCell cell = new OneCell(
            new Topology(
                    List.of(new Site("a", "r", 1, 100), new Site("b", "r", 1, 100)),
                    List.of(new Link("a", "b", 100, 1, 10)),
                    List.of(
                            new TenantLimit("capped", 50.0, null, null),
                            TenantLimit.named("brief").maxRunS(600.0).build(),
                            TenantLimit.named("lax").defaultDeadline(4.0).build(),
                            new TenantLimit(
                                    "owner", null, null, null, null, null, null, null, null, Map.of("b", 60.0)))),
            LearnedPricing.policy());

    @AfterEach
    void noPlanFailed() {
        assertThat(cell.faults).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"7, 1, 1", "8, 1, 0.25", "8, 0.3, 0.25", "8, 2, 0.5", "8, 5, 1"})
    void aFloorAllowsForTheTenantsWorstOverrun(int runs, double overrun, double floor) {
        history("default", runs, overrun);
        cell.submit(10, job("q", 40, 100).withFinishWithinS(400.0), LONG_S);
        Placement placement = placementAt(11, "q");
        assertThat(placement.floor()).isCloseTo(floor, within(0.01));
        assertThat(placement.reserved().millicores().get("a")).isEqualTo((long) Math.ceil(40_000 * placement.floor()));
    }

    @ParameterizedTest
    @CsvSource({"0, 0.25", "200, 0.5", "299, 0.99", "350, 0", "5000, 0"})
    void aFloorIsForTheTimeThatIsLeftAfterAnEarlierLeadersWait(double waitedS, double floor) {
        history("default", 8, 1);
        cell.submitAgain(10, waitedS, job("q", 40, 100).withFinishWithinS(400.0), LONG_S);
        assertThat(placementAt(11, "q").floor()).isCloseTo(floor, within(0.01));
    }

    @ParameterizedTest
    @CsvSource({"110, 0, 0.2", "410, 0, 0.5", "410, 200, 0.5", "560, 0, 1"})
    void aReplacementsFloorEndsItWithinTheRunLimitThatItInherits(double atS, double waitedS, double floor) {
        history("brief", 8, 1);
        cell.submit(10, job("old", 10, 100).withTenant("brief"), LONG_S);
        cell.submitAgain(atS, waitedS, patientReplacement(), LONG_S);
        assertThat(placementAt(atS + 1, "new").floor()).isBetween(floor, floor + 0.01);
    }

    @Test
    void aReplacementsWaitUsesUpTheRunLimitThatItInherits() {
        history("brief", 8, 1);
        cell.submit(10, job("old", 1, 100).withTenant("brief"), LONG_S);
        cell.submit(10, job("full", 99, 400), 400);
        cell.submit(110, patientReplacement(), LONG_S);
        assertThat(placementAt(412, "new").floor()).isBetween(0.5, 0.51);
    }

    @Test
    void everyWaitEndsWhenItWouldHaveAtTheEarlierLeader() {
        cell.submit(0, job("full", 100, 100), 100);
        cell.submitAgain(1, 40, job("deadline", 10, 10).withFinishWithinS(60.0), 10);
        cell.submitAgain(1, 40, job("wait", 10, 10).withMaxWaitS(45), 10);
        cell.submitAgain(1, 40, job("over", 10, 10).withMaxWaitS(30), 10);
        cell.submitAgain(1, 40, job("chance", 10, 10).withFinishWithinS(60.0).withMaxWaitS(43), 10);
        cell.runUntil(70);
        assertThat(cell.results.get("deadline").atS()).isBetween(11.0, 11.2);
        assertThat(cell.results.get("wait").atS()).isBetween(6.0, 6.2);
        assertThat(cell.results.get("over").atS()).isBetween(1.0, 1.2);
        assertThat(cell.results.get("chance").atS()).isBetween(4.0, 4.2);
        assertThat(cell.results.get("chance").outcome()).isEqualTo("admit");
    }

    @Test
    void aQueryKeepsItsPlaceInTheLineAndOneWhoseWaitIsOverStillHasAPlan() {
        cell.submitAgain(0, 100, job("over", 100, 10).withMaxWaitS(5), 10);
        cell.submitAgain(1, 10, job("younger", 100, 10).withMaxWaitS(300), 10);
        cell.submitAgain(2, 20, job("older", 100, 10).withMaxWaitS(300), 10);
        cell.runUntil(30);
        assertThat(cell.results.get("over").outcome()).isEqualTo("admit");
        assertThat(cell.results.get("older").atS()).isBetween(10.0, 10.2);
        assertThat(cell.results.get("younger").atS()).isBetween(20.0, 20.3);
    }

    @Test
    void withoutADeadlineAQueryReservesInFullUnlessItsTenantHasADefault() {
        history("default", 8, 1);
        history("lax", 8, 1);
        cell.submit(10, job("plain", 10, 100), LONG_S);
        cell.submit(10, job("lax", 10, 100).withTenant("lax").withCanSlow(true), LONG_S);
        cell.submit(10, job("unaware", 10, 100).withTenant("lax"), LONG_S);
        assertThat(placementAt(11, "unaware").floor()).isEqualTo(1);
        assertThat(placementAt(11, "plain").floor()).isEqualTo(1);
        assertThat(placementAt(11, "plain").deadline()).isNull();
        assertThat(placementAt(11, "lax").floor()).isCloseTo(0.25, within(0.01));
        assertThat(placementAt(11, "lax").deadline().finishWithinS()).isEqualTo(400);
    }

    @Test
    void aQueryThatCannotSlowReservesInFullAndNeverGoesOnSpare() {
        history("default", 8, 1);
        cell.submit(10, job("first", 80, 100).withFinishWithinS(400.0).withCanSlow(false), 20);
        cell.submit(11, job("waiter", 80, 100).withFinishWithinS(400.0).withCanSlow(false), LONG_S);
        cell.submit(
                11,
                job("hasty", 80, 100)
                        .withFinishWithinS(400.0)
                        .withCanSlow(false)
                        .withMaxWaitS(1),
                LONG_S);
        assertThat(placementAt(40, "first").floor()).isEqualTo(1);
        assertThat(placementAt(40, "waiter").floor()).isEqualTo(1);
        assertThat(placementAt(40, "waiter").deadline().finishWithinS()).isEqualTo(400);
        assertThat(cell.results.get("waiter").atS()).isBetween(30.0, 31.0);
        assertThat(cell.results.get("hasty").outcome()).isEqualTo(Reasons.NO_CAPACITY);
    }

    @Test
    void aQueryTooLargeForFullSpeedRunsAtItsFloor() {
        history("default", 8, 1);
        cell.submit(10, job("q", 300, 100).withFinishWithinS(400.0), LONG_S);
        cell.submit(10, job("never", 500, 100).withFinishWithinS(400.0), LONG_S);
        assertThat(placementAt(11, "q").floor()).isCloseTo(0.25, within(0.01));
        assertThat(cell.results.get("never").outcome()).isEqualTo(Reasons.NEVER_FITS);
    }

    @Test
    void idleGuaranteedCoresAreSpare() {
        cell.submit(1, at("b", "q", 90, 10).withFinishWithinS(20.0), LONG_S);
        Placement placement = placementAt(2, "q");
        assertThat(placement.floor()).isZero();
        assertThat(placement.reserved().millicores()).isEmpty();
    }

    @Test
    void aQueryIsAdmittedToSpareOnlyWhenSpareWouldReachIt() {
        cell.submit(1, at("b", "first", 90, 10).withFinishWithinS(20.0), 10);
        cell.submit(2, at("b", "larger", 90, 100).withFinishWithinS(200.0), LONG_S);
        cell.submit(3, at("b", "smaller", 90, 1).withFinishWithinS(2.0), 1);
        assertThat(placementAt(20, "larger").floor()).isZero();
        assertThat(cell.results.get("smaller").atS()).isBetween(3.0, 3.1);
        assertThat(cell.results.get("larger").atS()).isBetween(11.0, 16.0);
    }

    @Test
    void itWaitsForAFloorAndIsRefusedOnceFullSpeedWouldBeLate() {
        cell.submit(0, job("full", 100, 30), 30);
        cell.submit(1, job("patient", 10, 10).withFinishWithinS(60.0), 10);
        cell.submit(1, job("hurried", 10, 10).withFinishWithinS(25.0), 10);
        assertThat(placementAt(40, "patient").floor()).isEqualTo(1);
        assertThat(cell.results.get("patient").atS()).isBetween(30.0, 30.2);
        assertThat(cell.results.get("hurried").outcome()).isEqualTo(Reasons.NO_CAPACITY);
        assertThat(cell.results.get("hurried").atS()).isBetween(16.0, 16.2);
    }

    @Test
    void atTheEndOfMaxWaitItTakesItsChanceOnSpare() {
        cell.submit(0, job("full", 100, 30), 30);
        cell.submit(1, job("q", 10, 10).withFinishWithinS(60.0).withMaxWaitS(5), 10);
        assertThat(placementAt(7, "q").floor()).isZero();
        assertThat(cell.results.get("q").atS()).isBetween(6.0, 6.2);
    }

    @Test
    void theHistorySaysHowMuchOfItsDeadlineAQueryHadUsed() {
        cell.submit(0, job("full", 100, 30), 30);
        cell.submit(1, job("q", 10, 10).withFinishWithinS(60.0).withMaxWaitS(5), 10);
        cell.runUntil(7);

        assertThat(cell.history.events().stream()
                        .filter(Event.Admit.class::isInstance)
                        .map(Event.Admit.class::cast))
                .satisfiesExactly(
                        full -> assertThat(full.waitedS()).isNull(),
                        waiter -> assertThat(waiter.waitedS()).isBetween(5.0, 5.2));
    }

    @Test
    void aQuotaCountsFullSpeedWhateverTheFloor() {
        cell.submit(1, at("b", "first", 45, 10).withTenant("capped").withFinishWithinS(20.0), LONG_S);
        cell.submit(2, at("a", "second", 10, 10).withTenant("capped").withFinishWithinS(12.0), LONG_S);
        assertThat(placementAt(10, "first").floor()).isZero();
        assertThat(cell.results.get("second").outcome()).isEqualTo(Reasons.OVER_QUOTA);
    }

    @Test
    void aNewLeaderKnowsATenantsOverrunsAndPassesThemOn() {
        history("default", 8, 2);
        cell.submit(7, job("first", 1, 100).withFinishWithinS(400.0), LONG_S);
        cell.at(12.05, cell::elect);
        cell.submit(13, job("second", 1, 100).withFinishWithinS(400.0), LONG_S);
        cell.at(20.05, cell::elect);
        cell.submit(21, job("third", 1, 100).withFinishWithinS(400.0), LONG_S);
        cell.submit(21, job("stranger", 1, 100).withFinishWithinS(400.0).withTenant("new"), LONG_S);

        assertThat(placementAt(22, "second").floor()).isCloseTo(0.5, within(0.01));
        assertThat(placementAt(22, "third").floor()).isCloseTo(0.5, within(0.01));
        assertThat(placementAt(22, "stranger").floor()).isEqualTo(1);
    }

    @ParameterizedTest
    @CsvSource({"cancel, true", "cancel, false", "complete, true", "complete, false", "replace, true", "replace, false"
    })
    void runsThatAreCutShortOrUntimedLowerNoEstimate(String ending, boolean tenantReports) {
        for (int run = 0; run < 8 && !tenantReports; run++) {
            cell.submit(0, job("plain" + run, 1, 100), 200);
        }
        history("default", tenantReports ? 8 : 0, 2);
        for (int run = 0; run < 70; run++) {
            String id = "cut" + run;
            // Only a plain completion at full speed, from a tenant that never reports, is taken for a whole run.
            Query query = job(id, 1, 100)
                    .withFinishWithinS(ending.equals("complete") && !tenantReports ? Double.valueOf(400) : null);
            cell.submit(
                    210 + run,
                    query.withReplaces(ending.equals("replace") && run > 0 ? "cut" + (run - 1) : null),
                    ending.equals("complete") ? 0.1 : LONG_S);
            if (ending.equals("cancel")) {
                cell.at(210.5 + run, () -> cell.leader.request(new Request.Cancel(id), unheard -> {}, cell.now()));
            }
        }
        cell.submit(290, job("q", 1, 100).withFinishWithinS(400.0), LONG_S);

        assertThat(placementAt(291, "q").floor()).isCloseTo(0.5, within(0.01));
        assertThat(placementAt(291, "q").deadline().shortestS()).isEqualTo(100);
    }

    @Test
    void aNewLeaderKnowsWhatRunsOnSpare() {
        cell.submit(1, at("b", "first", 90, 10).withFinishWithinS(20.0), 10);
        cell.at(2.05, cell::elect);
        cell.submit(3, job("elsewhere", 1, 1).withFinishWithinS(5.0), 1);
        cell.submit(4, at("b", "larger", 90, 100).withFinishWithinS(200.0), LONG_S);

        assertThat(placementAt(20, "larger").floor()).isZero();
        assertThat(cell.results.get("larger").atS()).isGreaterThan(11);
    }

    @Test
    void aQueryThatFitsInItsTenantsFairPartIsAdmittedBehindALoudOne() {
        cell.submit(0, at("b", "shared", 40, 100), LONG_S);
        cell.submit(
                1,
                at("b", "loud", 90, 100)
                        .withFinishWithinS(400.0)
                        .withTenant("loud")
                        .withValue(1e6),
                LONG_S);
        cell.submit(2, at("b", "quiet", 16, 100).withFinishWithinS(400.0), LONG_S);
        cell.submit(3, at("b", "more", 16, 100).withFinishWithinS(400.0), LONG_S);

        assertThat(placementAt(10, "quiet").floor()).isZero();
        assertThat(cell.results).doesNotContainKey("more");
    }

    @Test
    void aQueryOnAFloorShrinksAtNoPrice() {
        history("default", 8, 1);
        Query moved = Query.of("old", 100, List.of(Input.of(List.of("b"), 8, 80))).toBuilder()
                .computeSites(List.of("a"))
                .build();
        cell.submit(10, moved.withFinishWithinS(400.0), LONG_S);
        Query half = Query.of("new", 100, List.of(Input.of(List.of("b"), 4, 40))).toBuilder()
                .computeSites(List.of("a"))
                .build();
        cell.submit(11, half.withFinishWithinS(400.0).withValue(0).withReplaces("old"), LONG_S);

        assertThat(placementAt(12, "new").floor()).isCloseTo(0.25, within(0.01));
    }

    @Test
    void aLowerFloorIsNoShrinkPastAQuota() {
        history("capped", 8, 1);
        cell.submit(10, job("old", 40, 100).withTenant("capped"), LONG_S);
        cell.submit(
                11,
                job("new", 80, 100)
                        .withTenant("capped")
                        .withFinishWithinS(400.0)
                        .withReplaces("old"),
                LONG_S);
        cell.runUntil(12);

        assertThat(cell.results.get("new").outcome()).isEqualTo(Reasons.OVER_QUOTA);
    }

    @Test
    void aQueryOnSpareIsRoutedWithinItsTenantsBandwidth() {
        OneCell triangle = new OneCell(
                new Topology(
                        List.of(new Site("a", "r", 1, 100), new Site("b", "r", 1, 100), new Site("c", "r", 1, 100)),
                        List.of(
                                new Link("a", "b", 100, 0.5, 10),
                                new Link("a", "c", 100, 0.01, 10),
                                new Link("c", "b", 100, 0.01, 10)),
                        List.of(
                                new TenantLimit("thin", null, 1.0, null),
                                new TenantLimit(
                                        "owner", null, null, null, null, null, null, null, null, Map.of("b", 60.0)))),
                LearnedPricing.policy());
        Query query = Query.of("q", 80, List.of(Input.of(List.of("a"), 9, 90))).toBuilder()
                .computeSites(List.of("b"))
                .build();
        triangle.submit(1, query.withTenant("thin").withFinishWithinS(320.0), LONG_S);
        triangle.runUntil(400);

        assertThat(triangle.results.get("q").outcome()).isEqualTo("admit");
    }

    @Test
    void spareAloneStillNeedsProofOfLife() {
        cell.at(0.9, () -> cell.deadSites.add("b"));
        cell.submit(1, at("b", "q", 90, 10).withFinishWithinS(15.0), LONG_S);
        cell.runUntil(20);
        assertThat(cell.results.get("q").outcome()).isEqualTo(Reasons.UNREACHABLE);
    }

    @Test
    void theLargestValueAndWorthDoNotOverflowWhatItMayPay() {
        Topology dear = new Topology(List.of(new Site("a", "r", 1, 100)), List.of(), List.of(), 1e9);
        OneCell rich = new OneCell(dear, LearnedPricing.policy());
        rich.submit(0, job("full", 100, 30), 30);
        rich.submit(1, job("q", 10, 10).withFinishWithinS(20.0).withValue(Query.MAX_VALUE), 10);
        for (int run = 0; run < 8; run++) {
            rich.submit(0, job("short" + run, 0, 10), 0.5);
        }
        rich.runUntil(25);
        assertThat(rich.results.get("q").outcome()).isEqualTo(Reasons.NO_CAPACITY);
    }

    /** Each is planned for 100 s, and its holder reports at once. */
    private void history(String tenant, int runs, double overrun) {
        for (int run = 0; run < runs; run++) {
            String id = tenant + run;
            cell.submit(0, job(id, 1, 100).withTenant(tenant), LONG_S);
            Request completion = new Request.Complete(id, new Actual(null, null, null, 100 * overrun));
            cell.at(1, () -> cell.leader.request(completion, unheard -> {}, cell.now()));
        }
    }

    private Placement placementAt(double atS, String id) {
        cell.runUntil(atS);
        return ((Decision.Admission) cell.results.get(id).decision()).placement();
    }

    private static Query patientReplacement() {
        return job("new", 40, 100).withTenant("brief").withFinishWithinS(5000.0).withReplaces("old");
    }

    private static Query job(String id, double cores, double durationS) {
        return at("a", id, cores, durationS);
    }

    private static Query at(String site, String id, double cores, double durationS) {
        return Query.of(id, durationS, List.of(new Input("", List.of(site), 0, cores, 0, false, null, List.of(site))));
    }
}
