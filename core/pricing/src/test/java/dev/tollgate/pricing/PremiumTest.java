package dev.tollgate.pricing;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.Decision;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Input;
import dev.tollgate.model.Link;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.model.Reasons;
import dev.tollgate.model.Site;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.model.Topology;
import dev.tollgate.placement.Costs;
import dev.tollgate.placement.Policy;
import dev.tollgate.placement.Verdict;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every four seconds, a dashboard needs 300 of site a's 1,000 cores for two. Batch is worth a third as much for each core-second. */
class PremiumTest {
    private static final Estate ESTATE = Estate.of(new Topology(
            List.of(new Site("a", "eu", 10, 100), new Site("b", "us", 10, 100)),
            List.of(new Link("a", "b", 8, 0.1, 10)),
            List.of(new TenantLimit("patient", null, null, null)
                    .toBuilder().defaultDeadline(10.0).build())));
    private static final Query DASHBOARD = at("a", 300, 2).withFinishWithinS(3.0);
    private static final Query BATCH =
            at("a", 900, 200).withFinishWithinS(2000.0).withValue(100);

    @Test
    void batchGetsNoFloorOnTheCoresThatDashboardsNeedThoughItIsAboutAsDense() {
        assertThat(after(DASHBOARD).quote(BATCH)).isInstanceOf(Verdict.Refuse.class);
        assertThat(after(LearnedPricing.without(Mechanism.PREMIUM), DASHBOARD, 2)
                        .quote(BATCH))
                .isInstanceOf(Verdict.Place.class);
    }

    @Test
    void theRefusalNamesTheSiteAndAValueThatWouldDo() {
        TestCell cell = after(DASHBOARD);
        Decision.Rejection refusal = ((Verdict.Refuse) cell.quote(BATCH)).rejection();

        assertThat(refusal.reason()).isEqualTo(Reasons.CONGESTED);
        assertThat(refusal.blockedBy()).extracting(Decision.Blocker::resource).containsExactly("a");
        assertThat(cell.quote(BATCH.withValue(requireNonNull(refusal.valueNeeded()))))
                .isInstanceOf(Verdict.Place.class);
    }

    @Test
    void theRestOfTheSiteIsOpenAndAllOfItToQueriesThatAreShortOrCannotWait() {
        TestCell cell = after(DASHBOARD);
        assertThat(cell.quote(at("a", 400, 200).withFinishWithinS(2000.0))).isInstanceOf(Verdict.Place.class);
        assertThat(cell.quote(at("a", 900, 5).withFinishWithinS(50.0).withValue(3)))
                .isInstanceOf(Verdict.Place.class);
        assertThat(cell.quote(BATCH.withFinishWithinS(null))).isInstanceOf(Verdict.Place.class);
    }

    @Test
    void aLinkIsProtectedToo() {
        Query urgent = across(1, 2).withFinishWithinS(3.0);
        Query bulk = across(180, 200).withFinishWithinS(2000.0).withValue(30);

        assertThat(((Verdict.Refuse) after(urgent).quote(bulk)).rejection().blockedBy())
                .extracting(Decision.Blocker::resource)
                .containsExactly("a>b");
        assertThat(after(LearnedPricing.without(Mechanism.PREMIUM), urgent, 2).quote(bulk))
                .isInstanceOf(Verdict.Place.class);
    }

    @Test
    void batchMovesToAnotherCopyButPaysNoBillToAvoidThePremium() {
        TestCell cell = after(DASHBOARD);
        Query twoCopies = BATCH.toBuilder()
                .computeSites(null)
                .inputs(List.of(Input.of(List.of("a", "b"), 1, 1700)))
                .value(400)
                .build();
        Query oneCopy =
                twoCopies.withInputs(List.of(Input.of(List.of("a"), 1, 900))).withValue(100);

        Placement moved = ((Verdict.Place) cell.quote(twoCopies)).admission().placement();
        assertThat(moved.usd()).isZero();
        assertThat(moved.reserved().millicores().get("a")).isLessThan(800_000);
        assertThat(cell.quote(oneCopy)).isInstanceOf(Verdict.Refuse.class);
    }

    @ParameterizedTest
    @ValueSource(doubles = {200, 250, 100_000})
    void theDeadlineThatBatchStatesDoesNotChangeItsPremium(double finishWithinS) {
        TestCell cell = after(DASHBOARD);
        assertThat(premium(cell, BATCH.withFinishWithinS(finishWithinS)))
                .isPositive()
                .isEqualTo(premium(cell, BATCH));
    }

    @Test
    void hidingADeadlineOrRefusingToSlowDoesNotOpenTheRoom() {
        TestCell cell = after(DASHBOARD);
        assertThat(cell.quote(BATCH.withFinishWithinS(null).withMaxWaitS(1800))).isInstanceOf(Verdict.Refuse.class);
        assertThat(cell.quote(BATCH.withCanSlow(false))).isInstanceOf(Verdict.Refuse.class);
    }

    @Test
    void aTenantsDefaultDeadlineCounts() {
        TestCell cell = after(DASHBOARD);
        Query byDefault = BATCH.withFinishWithinS(null).withTenant("patient").withCanSlow(true);
        assertThat(premium(cell, byDefault)).isEqualTo(premium(cell, BATCH));
    }

    @Test
    void queriesThatMayWaitLongGetNoRoomKept() {
        TestCell cell = after(DASHBOARD.withFinishWithinS(null).withMaxWaitS(600));
        assertThat(cell.pricing.protectedRoom(ESTATE.resourceIndex("a"))).isZero();
        assertThat(after(DASHBOARD).pricing.protectedRoom(ESTATE.resourceIndex("a")))
                .isBetween(300_000.0, 700_000.0);
    }

    @Test
    void aTenantWhoseShortQueriesReallyRunLongPaysAsForLongOnes() {
        Query liar = at("a", 10, 2).withTenant("liar").withFinishWithinS(3.0);
        TestCell cell = after(LearnedPricing.policy(), liar, 100);
        for (int second = 0; second < 3000; second++) {
            cell.submit(
                    (second % 4 == 0 ? liar : DASHBOARD.withInputs(liar.inputs())).withId("q" + second),
                    second % 4 == 0 ? 100 : 2);
            cell.pass(1);
        }

        assertThat(premium(cell, liar)).isPositive();
        assertThat(premium(cell, DASHBOARD)).isZero();
        // The liar holds 250 cores, and none is kept for it.
        assertThat(cell.pricing.protectedRoom(ESTATE.resourceIndex("a"))).isLessThan(40_000);
    }

    @Test
    void anotherCellAndTheNextLeaderChargeItToo() {
        TestCell first = after(DASHBOARD);
        TestCell other = busy(LearnedPricing.policy(), 1);
        other.pricing.hear(0, first.pricing.newsFor(1), 0);
        other.pass(1);
        TestCell next = busy(LearnedPricing.policy(), 0);
        next.pricing.recall(first.pricing.notes(), 3);
        next.pass(1);

        assertThat(other.quote(BATCH)).isInstanceOf(Verdict.Refuse.class);
        assertThat(next.quote(BATCH)).isInstanceOf(Verdict.Refuse.class);
    }

    @Test
    void aReportOfManySitesIsBoundedAndKeepsTheLargestPeak() {
        int sites = 2 * Peaks.MOST_STEPS;
        Estate large = Estate.of(new Topology(
                IntStream.range(0, sites)
                        .mapToObj(site -> new Site("s" + site, "eu", 1, 1))
                        .toList(),
                List.of()));
        Peaks peaks = new Peaks(Tuning.without(Set.of()), 1);
        IntStream.range(0, sites)
                .forEach(site -> peaks.use(large.compute(site), 0, site, 0, 1).count(1));
        peaks.observe(1);
        peaks.sum(List.of(peaks.report(large)), large.resourceCount());

        assertThat(IntStream.range(0, sites).filter(site -> peaks.wanted(0, large.compute(site)) > 0))
                .hasSizeLessThanOrEqualTo(Peaks.MOST_STEPS)
                .contains(sites - 1);
    }

    private static double premium(TestCell cell, Query query) {
        Costs premium = ((LearnedPricing) cell.pricing).premium(query, cell);
        return premium == null ? 0 : premium.cost(ESTATE.resourceIndex("a"), 900_000);
    }

    private static TestCell after(Query urgent) {
        return after(LearnedPricing.policy(), urgent, 2);
    }

    private static TestCell after(Policy policy, Query urgent, double runsS) {
        TestCell cell = busy(policy, 0);
        for (int second = 0; second < 300; second++) {
            if (second % 4 == 0) {
                cell.submit(urgent.withId("urgent" + second), runsS);
            }
            cell.pass(1);
        }
        return cell;
    }

    /** An idle estate has no prices. */
    private static TestCell busy(Policy policy, int number) {
        TestCell cell = new TestCell(ESTATE, policy, number);
        cell.submit(at("a", 1, 10_000).withId("service").withFinishWithinS(10_000.0), 10_000);
        return cell;
    }

    private static Query at(String site, double cores, double durationS) {
        return Query.of("q", durationS, List.of(Input.of(List.of(site), 0, cores))).toBuilder()
                .computeSites(List.of(site))
                .build();
    }

    private static Query across(double gb, double durationS) {
        return at("b", 1, durationS).withInputs(List.of(Input.of(List.of("a"), gb, 1)));
    }
}
