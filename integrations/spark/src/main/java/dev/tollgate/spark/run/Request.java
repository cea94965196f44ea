package dev.tollgate.spark.run;

import dev.tollgate.model.Input;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The part of a query that says what it needs.
 *
 * @param local the places of the inputs that had better be read where they are
 * @param likelySites where its cores are expected to be
 * @param finishWithinS null for a full reservation
 */
record Request(
        List<Input> inputs,
        Set<Integer> local,
        Set<String> computeSites,
        Set<String> likelySites,
        double durationS,
        double expectedCoreS,
        @Nullable Double finishWithinS) {
    Request withDeadline(double withinS) {
        return new Request(inputs, local, computeSites, likelySites, durationS, expectedCoreS, withinS);
    }

    /** The same, but its local inputs may not leave their copies. */
    Request atItsData() {
        List<Input> kept = IntStream.range(0, inputs.size())
                .mapToObj(place -> local.contains(place) ? unmoved(inputs.get(place)) : inputs.get(place))
                .toList();
        return new Request(kept, local, computeSites, likelySites, durationS, expectedCoreS, finishWithinS);
    }

    private static Input unmoved(Input input) {
        List<String> allowed = input.allowedSites();
        List<String> copies = input.sites().stream()
                .filter(site -> allowed == null || allowed.contains(site))
                .toList();
        return copies.isEmpty()
                ? input
                : new Input(
                        input.name(),
                        input.sites(),
                        input.gb(),
                        input.cores(),
                        input.outputGb(),
                        input.splittable(),
                        input.group(),
                        copies);
    }
}
