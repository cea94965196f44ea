package dev.tollgate.benchmarks.planner;

import static dev.tollgate.benchmarks.planner.AgainstExactSolverTest.faults;
import static dev.tollgate.benchmarks.planner.AgainstExactSolverTest.plan;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.placement.Costs;
import dev.tollgate.placement.FixedCurve;
import dev.tollgate.placement.Tariff;
import dev.tollgate.placement.Verdict;
import dev.tollgate.placement.flow.Bill;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The flow places by cores, links and named resources together. */
class ResourcesAgainstExactSolverTest {
    private static final long CASES = Long.getLong("cases", 300);
    private static final long FIRST_SEED = Long.getLong("firstSeed", 0);

    /** Rounding to whole units is a heuristic, so it may miss a placement. It must then not call the refusal final. */
    @ParameterizedTest
    @CsvSource({"false, false, 0, 0.01", "false, true, 0, 0.01", "true, false, 0.02, 0.03", "true, true, 0.02, 0.03"})
    void placesWhatFitsAtNearlyTheLeastCost(boolean gpus, boolean priced, double mostMissed, double mostGap) {
        Tariff tariff = priced ? new FixedCurve(0.2, 0.3, false) : Bill.UNWEIGHTED;
        DoubleSummaryStatistics gaps = new DoubleSummaryStatistics();
        List<Long> missed = new ArrayList<>();
        long blamed = 0;
        for (long seed = FIRST_SEED; seed < FIRST_SEED + CASES; seed++) {
            Situation situation = RandomCases.withResources(seed, gpus, 1);
            Costs costs = tariff.present(situation.query(), situation.room());
            ExactPlacement.Result exact = ExactPlacement.solve(situation, costs, 24);
            Verdict verdict = plan(situation, tariff, 0);
            if (verdict instanceof Verdict.Place place) {
                Placement placement = place.admission().placement();
                assertThat(exact.fits()).as("fits, seed %d", seed).isTrue();
                assertThat(faults(situation, placement)).as("seed %d", seed).isEmpty();
                double gap = exact.gapOf(situation.costOf(placement, costs));
                assertThat(gap).as("below the optimum, seed %d", seed).isGreaterThan(-0.03);
                gaps.accept(Math.min(1, gap));
            } else if (verdict instanceof Verdict.Refuse refuse) {
                assertThat(refuse.rejection().retryable()
                                || !ExactPlacement.solve(situation.onIdleEstate(), new Bill(0), 1)
                                        .fits())
                        .as("final, seed %d", seed)
                        .isTrue();
                blamed += refuse.rejection().blockedBy().stream()
                                .anyMatch(one -> one.resource().contains("/"))
                        ? 1
                        : 0;
                if (exact.fits()) {
                    missed.add(seed);
                }
            }
        }
        System.out.println(
                "GPUs " + gpus + ", priced " + priced + ": missed " + missed + ", cost above the optimum " + gaps);
        assertThat(gaps.getCount()).isGreaterThan(CASES / 5);
        assertThat(blamed).isGreaterThan(CASES / 10);
        assertThat(missed).hasSizeLessThanOrEqualTo((int) (mostMissed * gaps.getCount()));
        assertThat(gaps.getAverage()).isLessThan(mostGap);
    }

    @Test
    void staysRightAtExtremeSizes() {
        long placed = 0;
        for (long seed = FIRST_SEED; seed < FIRST_SEED + 20 * CASES; seed++) {
            Situation situation = RandomCases.withResources(seed, true, 1e8);
            if (plan(situation, new FixedCurve(0.2, 0.3, true), Query.MAX_VALUE) instanceof Verdict.Place place) {
                placed++;
                assertThat(faults(situation, place.admission().placement()))
                        .as("seed %d", seed)
                        .isEmpty();
            }
        }
        assertThat(placed).isGreaterThan(CASES);
    }
}
