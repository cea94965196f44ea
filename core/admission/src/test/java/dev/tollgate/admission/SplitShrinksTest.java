package dev.tollgate.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.Decision;
import dev.tollgate.model.Input;
import dev.tollgate.model.Link;
import dev.tollgate.model.Query;
import dev.tollgate.model.Site;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.model.Topology;
import dev.tollgate.pricing.Policies;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The sites have shrunk to a core each, so the old room is all that there is. The old shares would fit it. */
class SplitShrinksTest {
    private static final List<String> SITES = List.of("a", "b", "c", "d", "e", "f");

    @ParameterizedTest
    @CsvSource({"1, 0.333, 1", "1, 0.9, 1", "0.6, 0.5, 1", "0.6, 0.9, 0.9", "0.6, 0.5, 0.5", "0, 0.5, 1"})
    void aShrinkKeepsToTheOldBill(double splittable, double ofCores, double ofData) {
        assertThat(refusals(splittable, ofCores, ofData, false)).isEmpty();
    }

    /** Its old shares would cost a little less than the old query has paid and not spent. */
    @ParameterizedTest
    @CsvSource({"1, 0.333, 0.9994", "0.6, 0.9, 0.96"})
    void aShrinkKeepsToWhatIsPaidOnceTheBudgetIsSpent(double splittable, double ofCores, double ofData) {
        assertThat(refusals(splittable, ofCores, ofData, true)).isEmpty();
    }

    private static List<String> refusals(double splittable, double ofCores, double ofData, boolean budgetSpent) {
        return IntStream.range(0, 500)
                .mapToObj(seed -> seed + " " + shrink(new Random(seed), splittable, ofCores, ofData, budgetSpent))
                .filter(outcome -> !outcome.endsWith("admit"))
                .toList();
    }

    private static String shrink(Random random, double splittable, double ofCores, double ofData, boolean budgetSpent) {
        List<Input> inputs = Stream.generate(() -> input(random, splittable))
                .limit(1 + random.nextInt(6))
                .toList();
        List<Link> links = SITES.stream()
                .flatMap(from -> SITES.stream()
                        .filter(to -> from.compareTo(to) < 0)
                        .map(to -> new Link(from, to, 10, 0.01 * (1 + random.nextInt(9)), 5)))
                .toList();
        OneCell cell = new OneCell(
                topology(enoughCores(inputs), links, budgetSpent ? 1e6 : null), Policies.named(Policies.DEFAULT));
        cell.submit(0, Query.of("old", 3600, inputs).withValue(1e9).withTenant("t"), 100);
        cell.runUntil(1);
        double usd = ((Decision.Admission) cell.results.get("old").decision())
                .placement()
                .usd();
        Topology squeezed = topology(1, links, budgetSpent ? usd + 1e-6 : null);
        cell.at(1, () -> cell.leader.request(new Request.Amend(squeezed, 1), unheard -> {}, cell.now()));
        List<Input> smaller = inputs.stream()
                .map(one -> new Input(
                        "", one.sites(), one.gb() * ofData, one.cores() * ofCores, 0, one.splittable(), null, null))
                .toList();
        cell.submit(2, Query.of("new", 3600, smaller).withTenant("t").withReplaces("old"), 100);
        cell.runUntil(4);
        return cell.results.get("new").outcome();
    }

    /** For each of three sites, so that the query needs more than one. */
    private static int enoughCores(List<Input> inputs) {
        double largestWhole = inputs.stream()
                .mapToDouble(input -> input.splittable() ? 0 : input.cores())
                .max()
                .orElseThrow();
        return (int) (inputs.stream().mapToDouble(Input::cores).sum() / 2.5 + largestWhole);
    }

    private static Input input(Random random, double splittable) {
        List<String> copies = new ArrayList<>(SITES.subList(0, 3));
        Collections.shuffle(copies, random);
        return new Input(
                "",
                copies.subList(0, 1 + random.nextInt(2)),
                random.nextInt(1000) / 100.0,
                20 + random.nextInt(12_000) / 100.0,
                0,
                random.nextDouble() < splittable,
                null,
                null);
    }

    /** The sites that have the data have no cores. */
    private static Topology topology(int cores, List<Link> links, @Nullable Double maxDailyUsd) {
        return new Topology(
                SITES.stream()
                        .map(name -> new Site(name, "r", SITES.indexOf(name) < 3 ? 0 : 1, cores))
                        .toList(),
                links,
                List.of(new TenantLimit("t", null, null, null, null, null, null, maxDailyUsd, null, Map.of())));
    }
}
