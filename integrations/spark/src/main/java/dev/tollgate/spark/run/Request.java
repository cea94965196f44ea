package dev.tollgate.spark.run;

import dev.tollgate.model.Input;
import dev.tollgate.model.Query;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The part of a query that says what it needs.
 *
 * @param local the places of the inputs that had better be read where they are
 * @param room by site, the least cores that it holds, wherever its inputs are placed
 * @param finishWithinS null for a full reservation
 */
record Request(
        List<Input> inputs,
        Set<Integer> local,
        Set<String> computeSites,
        Map<String, Double> room,
        double durationS,
        double expectedCoreS,
        @Nullable Double finishWithinS) {
    Request withDeadline(double withinS) {
        return new Request(inputs, local, computeSites, room, durationS, expectedCoreS, withinS);
    }

    Request withRoom(Map<String, Double> cores) {
        return new Request(inputs, local, computeSites, cores, durationS, expectedCoreS, finishWithinS);
    }

    /** The same, but its local inputs may not leave their copies. */
    Request atItsData() {
        List<Input> kept = IntStream.range(0, inputs.size())
                .mapToObj(place -> local.contains(place) ? unmoved(inputs.get(place)) : inputs.get(place))
                .toList();
        return new Request(kept, local, computeSites, room, durationS, expectedCoreS, finishWithinS);
    }

    /** If its scans may have to move, so may the later ones. Only the driver's site is sure to be needed. */
    Request anywhere(String home) {
        Map<String, Double> atHome = new TreeMap<>(room);
        atHome.keySet().retainAll(Set.of(home));
        return withRoom(atHome);
    }

    /** Its transfers alone, spread over that many times its planned time, for work that has its cores at those sites already. */
    Request withoutCores(Set<String> sites, double stretch) {
        List<Input> bytes = atItsData().inputs.stream()
                .map(input -> changed(input, 0, input.allowedSites()))
                .toList();
        return new Request(bytes, Set.of(), sites, Map.of(), durationS * stretch, expectedCoreS, null);
    }

    /** The room comes last, so that the other inputs keep their places. */
    List<Input> inputsAndRoom() {
        List<Input> all = new ArrayList<>(inputs);
        new TreeMap<>(room).forEach((site, least) -> {
            double cores = least - coresBoundTo(site);
            if (cores > 0 && all.size() < Query.MAX_INPUTS) {
                all.add(new Input("room#" + all.size(), List.of(site), 0, cores, 0, false, null, List.of(site)));
            }
        });
        return all;
    }

    /** Those of the inputs that can be placed nowhere else. */
    private double coresBoundTo(String site) {
        List<Input> bound = inputs.stream()
                .filter(input -> List.of(site).equals(input.allowedSites()))
                .toList();
        return inputs.stream()
                .filter(input -> bound.contains(input)
                        || (input.group() != null
                                && bound.stream().anyMatch(other -> Objects.equals(other.group(), input.group()))))
                .mapToDouble(Input::cores)
                .sum();
    }

    private static Input unmoved(Input input) {
        List<String> allowed = input.allowedSites();
        List<String> copies = input.sites().stream()
                .filter(site -> allowed == null || allowed.contains(site))
                .toList();
        return copies.isEmpty() ? input : changed(input, input.cores(), copies);
    }

    private static Input changed(Input input, double cores, @Nullable List<String> allowed) {
        return new Input(
                input.name(),
                input.sites(),
                input.gb(),
                cores,
                input.outputGb(),
                input.splittable(),
                input.group(),
                allowed);
    }
}
