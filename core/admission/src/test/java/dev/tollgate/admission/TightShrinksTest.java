package dev.tollgate.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.Input;
import dev.tollgate.model.Link;
import dev.tollgate.model.Query;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import dev.tollgate.pricing.Policies;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TightShrinksTest {
    private static final List<String> SITES = List.of("a", "b", "c", "d", "e", "f");

    /** The sites have shrunk to a core each, so the old room is all that there is. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aQueryOfManyUnsplittableInputsCanDropItsSmallest(boolean oneMoves) {
        List<String> outcomes = IntStream.range(0, 100)
                .mapToObj(seed -> shrink(new Random(seed), oneMoves))
                .toList();
        assertThat(outcomes).containsOnly("admit");
    }

    /** Only the shrink would fit if the site answered. The other copy is no help. */
    @ParameterizedTest
    @CsvSource({"20, unreachable", "60, no_capacity"})
    void aShrinkAtASiteThatIsSilentIsNotToldThatItIsFull(int cores, String reason) {
        OneCell cell = new OneCell(topology(100), Policies.named(Policies.DEFAULT));
        cell.submit(0, at("old", 40, "a"), 100);
        cell.submit(0, at("rest", 60, "a"), 100);
        cell.submit(0, at("other", 100, "b"), 100);
        Topology before = topology(100);
        List<Site> lowered = before.sites().stream()
                .map(site -> site.name().equals("a") ? new Site("a", "r", 1, 60) : site)
                .toList();
        cell.at(
                1,
                () -> cell.leader.request(
                        new Request.Amend(new Topology(lowered, before.links()), 1), unheard -> {}, cell.now()));
        cell.at(2, () -> cell.deadSites.add("a"));

        cell.submit(5, at("new", cores, "a", "b").withReplaces("old"), 100);
        cell.runUntil(8);

        assertThat(cell.results.get("new").outcome()).isEqualTo(reason);
    }

    private static Query at(String id, int cores, String... copies) {
        return Query.of(id, 600, List.of(new Input("", List.of(copies), 0, cores, 0, false, null, List.of(copies))))
                .withValue(1e9);
    }

    private static String shrink(Random random, boolean oneMoves) {
        List<Input> inputs = Stream.generate(() -> input(random))
                .limit(24)
                .sorted(Comparator.comparingDouble(Input::cores))
                .collect(Collectors.toCollection(ArrayList::new));
        if (oneMoves) {
            inputs.add(new Input("small", List.of("a"), 1, 1, 0, false, "join", null));
            inputs.add(new Input("large", List.of("b"), 9, 1, 0, false, "join", null));
        }
        OneCell cell = new OneCell(topology(200), Policies.named(Policies.DEFAULT));
        cell.submit(0, Query.of("old", 600, inputs).withValue(1000), 100);
        cell.at(1, () -> cell.leader.request(new Request.Amend(topology(1), 1), unheard -> {}, cell.now()));
        cell.submit(2, Query.of("new", 600, inputs.subList(1, inputs.size())).withReplaces("old"), 100);
        cell.runUntil(4);
        return cell.results.get("new").outcome();
    }

    private static Input input(Random random) {
        List<String> copies = new ArrayList<>(SITES);
        Collections.shuffle(copies, random);
        return new Input(
                "",
                copies.subList(0, 2 + random.nextInt(2)),
                10 + random.nextInt(81),
                4 + random.nextInt(45),
                0,
                false,
                null,
                null);
    }

    private static Topology topology(int cores) {
        return new Topology(
                SITES.stream().map(name -> new Site(name, "r", 1, cores)).toList(),
                SITES.stream()
                        .flatMap(from -> SITES.stream()
                                .filter(to -> from.compareTo(to) < 0)
                                .map(to -> new Link(from, to, 10, 0.02, 5)))
                        .toList());
    }
}
