package dev.tollgate.admission.scheduling;

import dev.tollgate.model.Input;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Fitting unsplittable inputs into just the room that they had is a packing problem, which a search can miss. So this ties each
 * one that a replacement keeps, whole or smaller, to the copy that it was read from and its route from there.
 */
final class KeptInPlace {
    /** Inputs need no names, so these tell which old one an input continues. The surest comes first. */
    private static final List<BiPredicate<Input, Input>> LIKENESSES = List.of(
            Input::equals,
            (input, before) -> isPartOf(input, before) && input.sites().equals(before.sites()),
            KeptInPlace::isPartOf);

    private final Query old;
    private final Query next;
    private final List<Input> inputs;

    /** The smallest first. */
    private final List<Placement.Part> freeParts;

    private KeptInPlace(Query old, Placement placement, Query next) {
        this.old = old;
        this.next = next;
        inputs = new ArrayList<>(next.inputs());
        freeParts = new ArrayList<>(placement.parts());
        freeParts.removeIf(part -> inputOf(part).splittable());
        freeParts.sort(Comparator.comparingDouble(part -> inputOf(part).cores()));
    }

    /** Any placement of the result is one of {@code next}. */
    static Query of(Query old, Placement placement, Query next) {
        KeptInPlace kept = new KeptInPlace(old, placement, next);
        List<Integer> untied = IntStream.range(0, next.inputs().size())
                .filter(index -> !next.inputs().get(index).splittable())
                .boxed()
                .sorted(Comparator.comparingDouble(
                        index -> -next.inputs().get(index).cores()))
                .toList();
        for (BiPredicate<Input, Input> continues : LIKENESSES) {
            List<Integer> left = new ArrayList<>();
            for (int index : untied) {
                if (!kept.tie(index, continues)) {
                    left.add(index);
                }
            }
            untied = left;
        }
        return next.withInputs(kept.inputs);
    }

    private boolean tie(int index, BiPredicate<Input, Input> continues) {
        Input input = inputs.get(index);
        Optional<Placement.Part> found = freeParts.stream()
                .filter(part -> continues.test(input, inputOf(part))
                        && input.sites().contains(part.route().get(0))
                        && part.route().stream().allMatch(site -> allows(input.allowedSites(), site))
                        && allows(next.computeSites(), part.site()))
                .findFirst();
        found.ifPresent(part -> {
            freeParts.remove(part);
            inputs.set(
                    index,
                    new Input(
                                    input.name(),
                                    List.of(part.route().get(0)),
                                    input.gb(),
                                    input.cores(),
                                    input.outputGb(),
                                    false,
                                    input.group(),
                                    part.route())
                            .withResources(input.resources()));
        });
        return found.isPresent();
    }

    private Input inputOf(Placement.Part part) {
        return old.inputs().get(part.input());
    }

    private static boolean isPartOf(Input input, Input before) {
        return input.name().equals(before.name())
                && Objects.equals(input.group(), before.group())
                && input.cores() <= before.cores()
                && input.gb() <= before.gb();
    }

    private static boolean allows(@Nullable List<String> sites, String site) {
        return sites == null || sites.contains(site);
    }
}
