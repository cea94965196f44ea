package dev.tollgate.placement.flow;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.Estate;
import dev.tollgate.model.Input;
import dev.tollgate.model.Link;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import dev.tollgate.placement.Verdict;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Splittable inputs with whole GPUs, whose data is at the first site of an idle estate. */
class WholeUnitsTest {
    @Test
    void aUnitGivesWayToOneThatFitsNowhereElse() {
        Estate estate = estate(new double[] {3, 1}, new double[] {512, 32});

        assertThat(isPlaced(estate, List.of(input(2, 32, 10), input(2, 128, 1))))
                .isTrue();
        assertThat(isPlaced(estate, List.of(input(2, 128, 1), input(2, 32, 10))))
                .isTrue();
    }

    /** Each estate has just the GPUs of a random placement, and a quarter more than its memory. */
    @Test
    void plantedPlacementsAreFound() {
        Random random = new Random(1);
        int missed = 0;
        for (int turn = 0; turn < 1000; turn++) {
            double[] gpus = new double[2 + random.nextInt(3)];
            double[] memoryGb = new double[gpus.length];
            List<Input> inputs = new ArrayList<>();
            for (int count = 2 + random.nextInt(2); count > 0; count--) {
                int units = 1 + random.nextInt(4);
                int gbEach = 16 * random.nextInt(5);
                inputs.add(input(units, units * gbEach, units * random.nextInt(6)));
                random.ints(units, 0, gpus.length).forEach(site -> {
                    gpus[site]++;
                    memoryGb[site] += 1.25 * gbEach;
                });
            }
            missed += isPlaced(estate(gpus, memoryGb), inputs) ? 0 : 1;
        }
        assertThat(missed).isZero();
    }

    private static boolean isPlaced(Estate estate, List<Input> inputs) {
        Verdict verdict =
                new FlowPlanner(estate, Bill.UNWEIGHTED).plan(Query.of("q", 60, inputs), 1, new TestCapacity(estate));
        if (!(verdict instanceof Verdict.Place place)) {
            return false;
        }
        Placement placement = place.admission().placement();
        double[] gpus = new double[inputs.size()];
        for (Placement.Part part : placement.parts()) {
            double held = part.share() * inputs.get(part.input()).resources().getOrDefault("gpus", 0.0);
            assertThat(Math.abs(held - Math.rint(held))).isLessThan(1e-9);
            gpus[part.input()] += Math.rint(held);
        }
        assertThat(gpus)
                .containsExactly(inputs.stream()
                        .mapToDouble(input -> input.resources().getOrDefault("gpus", 0.0))
                        .toArray());
        placement
                .reserved()
                .thousandths()
                .forEach((name, amount) -> assertThat(amount)
                        .isLessThanOrEqualTo(
                                estate.resource(estate.resourceIndex(name)).capacity()));
        return true;
    }

    private static Input input(double gpus, double memoryGb, double gb) {
        return Input.of(List.of("s0"), gb, gpus).withResources(Map.of("gpus", gpus, "memory_gb", memoryGb));
    }

    private static Estate estate(double[] gpus, double[] memoryGb) {
        return Estate.of(new Topology(
                        IntStream.range(0, gpus.length)
                                .mapToObj(site -> new Site("s" + site, "r", 1, 100)
                                        .withResources(Map.of("gpus", gpus[site], "memory_gb", memoryGb[site])))
                                .toList(),
                        IntStream.range(1, gpus.length)
                                .mapToObj(site -> new Link("s0", "s" + site, 100, 0.01, 1))
                                .toList())
                .withWholeResources(List.of("gpus")));
    }
}
