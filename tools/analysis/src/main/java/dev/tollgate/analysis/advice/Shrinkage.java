package dev.tollgate.analysis.advice;

import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Collectors;

/**
 * A few large joins make most of a copy's gain, so the gain of a table with few reads is largely luck. This draws it
 * toward what its peers, the tables that are kept at the same sites, gain for their popularity.
 */
final class Shrinkage {
    /** With this many reads, a table's own gain counts as much as its peers'. */
    private static final double EVEN_READS = 1000;

    /** A table's own reads may show that it is not wanted at a site, whatever its peers are. */
    private static final double MOST_CORRECTION = 3;

    private Shrinkage() {}

    static void apply(Collection<Candidate> candidates) {
        candidates.stream()
                .collect(Collectors.groupingBy(
                        one -> Arrays.asList(one.dataset.entry.sites(), one.dataset.allowedSites),
                        LinkedHashMap::new,
                        Collectors.toList()))
                .values()
                .forEach(Shrinkage::applyAmong);
    }

    private static void applyAmong(List<Candidate> peers) {
        double popularity =
                peers.stream().mapToDouble(one -> one.dataset.popularity).sum();
        double[] together = new double[peers.get(0).corrections.length];
        for (Candidate one : peers) {
            double[] own = one.gains();
            Arrays.setAll(together, site -> together[site] + own[site]);
        }
        for (Candidate one : peers) {
            double[] own = one.gains();
            double trust = one.dataset.reads / (one.dataset.reads + EVEN_READS);
            double share = one.dataset.popularity / popularity;
            Arrays.setAll(
                    one.corrections,
                    site -> own[site] <= 0
                            ? 1
                            : Math.min(MOST_CORRECTION, trust + (1 - trust) * share * together[site] / own[site]));
        }
    }
}
