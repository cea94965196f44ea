package dev.tollgate.pricing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.Estate;
import dev.tollgate.model.Input;
import dev.tollgate.model.Link;
import dev.tollgate.model.Query;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import dev.tollgate.placement.Policy;
import dev.tollgate.placement.Verdict;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Every ten seconds, a dashboard needs half of site a's 1,000 cores for two. */
class ProtectionTest {
    private static final Estate ESTATE = Estate.of(new Topology(
            List.of(new Site("a", "eu", 10, 100), new Site("b", "us", 10, 100)),
            List.of(new Link("a", "b", 100, 0.1, 10))));
    /** The premium would refuse the same batch, and hide a fault here. */
    private static final Policy BY_VALUE = LearnedPricing.without(Mechanism.PREMIUM);

    private static final Query BATCH = at("batch", 600, 1000).withFinishWithinS(5000.0);

    @Test
    void batchGetsNoFloorOnTheCoresThatDashboardsKeepNeeding() {
        assertThat(withDashboards(LearnedPricing.policy()).quote(BATCH)).isInstanceOf(Verdict.Refuse.class);
        assertThat(withDashboards(BY_VALUE).quote(BATCH)).isInstanceOf(Verdict.Refuse.class);
        assertThat(withDashboards(LearnedPricing.without(Mechanism.PROTECTION, Mechanism.PREMIUM))
                        .quote(BATCH))
                .isInstanceOf(Verdict.Place.class);
    }

    @Test
    void thoseCoresAreOpenToAQueryThatIsAsDenseOrCannotWait() {
        TestCell cell = withDashboards(LearnedPricing.policy());
        assertThat(cell.quote(BATCH.withValue(600))).isInstanceOf(Verdict.Place.class);
        assertThat(cell.quote(BATCH.withCanSlow(false).withFinishWithinS(BATCH.durationS())))
                .isInstanceOf(Verdict.Place.class);
        assertThat(cell.quote(BATCH.withFinishWithinS(null))).isInstanceOf(Verdict.Place.class);
    }

    @Test
    void aQueryThatCannotUseSpareButCanWaitLeavesThemFreeToo() {
        Query rigid = BATCH.withCanSlow(false);
        assertThat(withDashboards(BY_VALUE).quote(rigid)).isInstanceOf(Verdict.Refuse.class);
        assertThat(withDashboards(LearnedPricing.policy()).quote(rigid)).isInstanceOf(Verdict.Refuse.class);
    }

    @Test
    void anotherCellAndTheNextLeaderKeepThemFreeToo() {
        assertKeptFreeElsewhere(LearnedPricing.policy());
        assertKeptFreeElsewhere(BY_VALUE);
    }

    private static void assertKeptFreeElsewhere(Policy policy) {
        TestCell first = withDashboards(policy);
        TestCell other = busy(policy, 1);
        other.pricing.hear(0, first.pricing.newsFor(1), 0);
        other.pass(1);
        TestCell next = busy(policy, 0);
        next.pricing.recall(first.pricing.notes(), 3);
        next.pass(1);

        assertThat(other.quote(BATCH)).isInstanceOf(Verdict.Refuse.class);
        assertThat(next.quote(BATCH)).isInstanceOf(Verdict.Refuse.class);
    }

    @Test
    void theyAreOpenAgainOnceTheDashboardsHaveLongStopped() {
        TestCell cell = withDashboards(LearnedPricing.policy());
        for (int second = 0; second < 600; second++) {
            cell.submit(at("small" + second, 1, 1), 1);
            cell.pass(1);
        }
        assertThat(cell.quote(BATCH)).isInstanceOf(Verdict.Place.class);
    }

    @Test
    void withNoDeadlinesACellSaysOnlyWhatTheLastReleaseReads() {
        TestCell cell = busy(LearnedPricing.policy(), 0);
        for (int second = 0; second < 30; second++) {
            cell.submit(at("q" + second, 200, 2), 2);
            cell.pass(1);
        }
        assertThat(PressureReport.read(cell.pricing.notes(), ESTATE.resourceCount()))
                .isNotNull();
    }

    @Test
    void damagedNewsBreaksNoPlan() {
        double[] sound = withDashboards(LearnedPricing.policy()).pricing.notes();
        double[] odd = {Double.NaN, -2, -3, -7, 1e300, 41, 0.5};
        Random random = new Random(1);
        for (int round = 0; round < 300; round++) {
            double[] figures = sound.clone();
            figures[random.nextInt(figures.length)] = odd[random.nextInt(odd.length)];
            TestCell cell = busy(LearnedPricing.policy(), 1);
            cell.pricing.recall(figures, 0);
            cell.pricing.hear(0, figures, 0);
            cell.pass(1);
            assertThat(cell.quote(BATCH.withValue(Query.MAX_VALUE))).isInstanceOf(Verdict.Place.class);
        }
    }

    private static TestCell withDashboards(Policy policy) {
        TestCell cell = busy(policy, 0);
        for (int second = 0; second < 300; second++) {
            if (second % 10 == 0) {
                cell.submit(at("dashboard" + second, 500, 2).withFinishWithinS(3.0), 2);
            }
            cell.pass(1);
        }
        return cell;
    }

    /** An idle estate has no prices. */
    private static TestCell busy(Policy policy, int number) {
        TestCell cell = new TestCell(ESTATE, policy, number);
        cell.submit(at("service", 1, 10_000), 10_000);
        return cell;
    }

    private static Query at(String id, double cores, double durationS) {
        return Query.of(id, durationS, List.of(Input.of(List.of("a"), 0, cores))).toBuilder()
                .computeSites(List.of("a"))
                .build();
    }
}
