package dev.tollgate.pricing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.Estate;
import dev.tollgate.model.Input;
import dev.tollgate.model.Link;
import dev.tollgate.model.Query;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import dev.tollgate.placement.Verdict;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An idle estate runs a query at its data for nothing, whatever the prices have seen before. */
class IdleEstateTest {
    private static final int CORES = 9600;

    @ParameterizedTest
    @CsvSource({
        // sites, links from each, sites with data, inputs at each, fill, share unsplittable, share with a second copy
        "12,    2,  12,  3, 0.97, 1,   0",
        "12,    2,  12, 20, 1,    0.5, 0",
        "12,    2,  12,  3, 1,    0,   0.5",
        "12,    2,  12,  3, 0.97, 1,   0.3",
        "12,    2,  12,  5, 0.9,  0.5, 0.5",
        "100,   4,  80,  3, 0.97, 0.5, 0.3",
        "1000, 20, 256,  1, 1,    1,   0.3",
        "1000, 20,  64,  4, 0.97, 0.5, 0.3",
    })
    void aJobThatFitsAtItsDataMovesNothing(
            int sites, int degree, int homes, int each, double fill, double whole, double copied) {
        TestCell cell = new TestCell(ring(sites, degree), Policies.named(Policies.DEFAULT), 0);
        for (int number = 0; number < 30; number++) {
            Input pinned = new Input("", List.of("s0"), 40, CORES / 10.0, 0, false, null, List.of("s0"));
            cell.submit(Query.of("earlier" + number, 10, List.of(pinned)), 10);
            cell.pass(0.1);
        }
        cell.pass(11);
        for (int seed = 0; seed < 10; seed++) {
            Random random = new Random(seed);
            List<Input> inputs = new ArrayList<>();
            for (int home = 0; home < homes; home++) {
                double[] weights = random.doubles(each, 1, 4).toArray();
                double total = Arrays.stream(weights).sum();
                for (double weight : weights) {
                    List<String> copies = random.nextDouble() < copied
                            ? List.of("s" + (home + 1 + random.nextInt(homes - 1)) % homes, "s" + home)
                            : List.of("s" + home);
                    double cores = Math.floor(CORES * fill * weight / total);
                    inputs.add(new Input("", copies, 100, cores, 0, random.nextDouble() >= whole, null, null));
                }
            }
            Collections.shuffle(inputs, random);
            assertThat(cell.quote(Query.of("job", 600, inputs)))
                    .as("seed %d", seed)
                    .isInstanceOfSatisfying(
                            Verdict.Place.class,
                            place -> assertThat(place.admission()
                                            .placement()
                                            .reserved()
                                            .kbps())
                                    .isEmpty());
        }
    }

    private static Estate ring(int sites, int degree) {
        List<Link> links = new ArrayList<>();
        for (int site = 0; site < sites; site++) {
            for (int step = 1; step <= degree; step++) {
                links.add(new Link("s" + site, "s" + (site + step) % sites, 25, 0.02, 10));
            }
        }
        return Estate.of(new Topology(
                IntStream.range(0, sites)
                        .mapToObj(site -> new Site("s" + site, "r", 1, CORES))
                        .toList(),
                links));
    }
}
