package dev.tollgate.pricing;

import static java.util.stream.Collectors.averagingDouble;

import java.util.List;

/**
 * A crowd of queries at one cell, past or expected.
 *
 * @param share of all the cells' arrivals at the time
 */
record Burst(double startS, double lengthS, double queries, double share) {
    static Burst mean(List<Burst> bursts) {
        return new Burst(
                bursts.stream().collect(averagingDouble(Burst::startS)),
                bursts.stream().collect(averagingDouble(Burst::lengthS)),
                bursts.stream().collect(averagingDouble(Burst::queries)),
                bursts.stream().collect(averagingDouble(Burst::share)));
    }

    /** Of two sizes or rates: 1 if they are equal, and near 0 if they are far apart. */
    static double likeness(double one, double other) {
        return Math.min(one, other) / Math.max(one, other);
    }

    double perS() {
        return queries / lengthS;
    }

    Burst later(double seconds) {
        return new Burst(startS + seconds, lengthS, queries, share);
    }
}
