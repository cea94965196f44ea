package dev.tollgate.placement.flow;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.Estate;
import dev.tollgate.model.Input;
import dev.tollgate.model.Link;
import dev.tollgate.model.Query;
import dev.tollgate.model.Reasons;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import dev.tollgate.placement.Verdict;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Unsplittable inputs on an idle estate of three sites, with 100 cores each and links that never bind. */
class WholeInputsTest {
    private static final List<String> SITES = List.of("a", "b", "c");
    private static final double USD_PER_GB = 0.02;

    private final Estate estate = Estate.of(new Topology(
            SITES.stream().map(name -> new Site(name, "r", 10, 10)).toList(),
            Stream.of("ab", "bc", "ac")
                    .map(ends -> new Link(ends.substring(0, 1), ends.substring(1), 100_000, USD_PER_GB, 5))
                    .toList()));
    private final FlowPlanner planner = new FlowPlanner(estate, Bill.UNWEIGHTED);

    @Test
    void theBillIsWithinATwentiethOfTheLeast() {
        Random random = new Random(1);
        int placed = 0;
        for (int turn = 0; turn < 2000; turn++) {
            List<Input> inputs = Stream.generate(() ->
                            whole(SITES.get(random.nextInt(3)), 10 + random.nextInt(400), 20 + random.nextInt(70)))
                    .limit(3 + random.nextInt(4))
                    .toList();
            double least = leastUsd(inputs, new double[SITES.size()]);
            if (least < Double.POSITIVE_INFINITY) {
                placed++;
                assertThat(plan(inputs))
                        .as("%s", inputs)
                        .isInstanceOfSatisfying(
                                Verdict.Place.class,
                                place -> assertThat(
                                                place.admission().placement().usd())
                                        .as("%s", inputs)
                                        .isLessThanOrEqualTo(least / 0.95 + 1e-6));
            }
        }
        assertThat(placed).isGreaterThan(500);
    }

    @Test
    void oneCoreTooManyNeverFitsHoweverLargeTheData() {
        assertThat(((Verdict.Refuse) plan(List.of(whole("a", 100_000, 101))))
                        .rejection()
                        .reason())
                .isEqualTo(Reasons.NEVER_FITS);
    }

    private Verdict plan(List<Input> inputs) {
        return planner.plan(Query.of("q", 60, inputs), 1, new TestCapacity(estate));
    }

    private static double leastUsd(List<Input> inputs, double[] cores) {
        double least = inputs.isEmpty() ? 0 : Double.POSITIVE_INFINITY;
        for (int site = 0; site < cores.length && !inputs.isEmpty(); site++) {
            Input input = inputs.get(0);
            cores[site] += input.cores();
            if (cores[site] <= 100) {
                double usd = input.sites().contains(SITES.get(site)) ? 0 : input.gb() * USD_PER_GB;
                least = Math.min(least, usd + leastUsd(inputs.subList(1, inputs.size()), cores));
            }
            cores[site] -= input.cores();
        }
        return least;
    }

    private static Input whole(String site, double gb, double cores) {
        return new Input("", List.of(site), gb, cores, 0, false, null, null);
    }
}
