package dev.tollgate.analysis.advice;

import dev.tollgate.model.Catalog;
import dev.tollgate.model.Copy;
import dev.tollgate.model.Estate;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The catalog's copies that stay though they were not chosen. One with no route for its feed never is, however busy.
 *
 * @param missedTables those with reads that no replay has seen
 */
record SparedCopies(Estate estate, Catalog catalog, Catalog advised, double diskGb, Set<String> missedTables) {
    /** Each takes a replay. The least read copies share the last. */
    private static final int MOST_TRIALS = 16;

    /** Of those that fit, the ones with which the advice does better, and the ones that the replays cannot judge. */
    List<Copy> choose(CopiesTrial today, Predicate<List<Copy>> helps) {
        Comparator<Copy> byUse = Comparator.comparingDouble(copy -> -today.gbRead(copy.table(), copy.site()));
        List<Copy> read = catalog.copies().stream()
                .filter(copy -> isDropped(copy) && today.gbRead(copy.table(), copy.site()) > 0)
                .filter(copy -> fit(List.of(copy)))
                .sorted(byUse)
                .toList();
        List<Copy> helpful = IntStream.range(0, Math.min(MOST_TRIALS, read.size()))
                .parallel()
                .mapToObj(index -> read.subList(index, index == MOST_TRIALS - 1 ? read.size() : index + 1))
                .filter(some -> helps.test(withSources(some)))
                .flatMap(List::stream)
                .toList();
        Stream<Copy> unjudged = catalog.copies().stream()
                .filter(copy -> isDropped(copy) && missedTables.contains(Catalog.normal(copy.table())));
        List<Copy> spared = List.of();
        for (Copy copy : Stream.concat(helpful.stream(), unjudged).distinct().toList()) {
            List<Copy> more = Stream.concat(spared.stream(), Stream.of(copy)).toList();
            spared = fit(more) ? more : spared;
        }
        return withSources(spared);
    }

    /** Or shortened. */
    private boolean isDropped(Copy copy) {
        return Copying.daysAt(advised, copy.table(), copy.site()) < copy.days();
    }

    private boolean fit(List<Copy> more) {
        Catalog all = with(advised, withSources(more));
        return AdviceFindings.fits(all, diskGb) && Copying.feedsFit(estate, all);
    }

    /** A spared copy takes the place of a chosen one. */
    static Catalog with(Catalog advised, List<Copy> spared) {
        return advised.withCopies(Stream.concat(
                        advised.copies().stream().filter(copy -> !displace(spared, copy)), spared.stream())
                .toList());
    }

    static boolean displace(List<Copy> spared, Copy chosen) {
        return spared.stream()
                .anyMatch(copy -> copy.site().equals(chosen.site())
                        && Catalog.normal(copy.table()).equals(Catalog.normal(chosen.table())));
    }

    /** With the dropped copies that feed them, in the catalog's order. */
    private List<Copy> withSources(List<Copy> copies) {
        Set<Copy> all = new LinkedHashSet<>();
        copies.forEach(copy -> addWithSource(copy, all));
        return catalog.copies().stream().filter(all::contains).toList();
    }

    private void addWithSource(Copy copy, Set<Copy> all) {
        if (isDropped(copy) && all.add(copy) && !copy.route().isEmpty()) {
            catalog.copiesOf(copy.table()).stream()
                    .filter(source -> source.site().equals(copy.route().get(0)))
                    .forEach(source -> addWithSource(source, all));
        }
    }
}
