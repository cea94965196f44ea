package dev.tollgate.admission;

import dev.tollgate.model.Query;

/**
 * What a query is worth after a wait. Little is gained at first, while a dip in prices may still let it in at its own
 * value. Prices weigh most on large queries, so those gain fastest.
 */
final class Seniority {
    /** An ordinary query's value doubles by then, and then grows with the fourth power of its wait. */
    private static final double DOUBLING_S = 190;
    /** The gain of the largest, over that of ordinary ones. It is bounded, so a giant cannot push out a crowd. */
    private static final double LARGEST_GAIN = 7;
    /** Half of that step is reached at this multiple of the mean work. */
    private static final double LARGE = 11;
    /** The step is about as blurred as real running times are about their plans. */
    private static final double STEEPNESS = 5.5;
    /** The mean is taken over about this many of the latest queries. */
    private static final int MEMORY = 4096;

    private double meanWork;
    private int seen;

    void offered(Query query) {
        seen = Math.min(MEMORY, seen + 1);
        meanWork += (work(query) - meanWork) / seen;
    }

    double value(Attempt attempt, long now) {
        if (attempt.looks == 0 || attempt.query.maxWaitS() == 0) {
            return attempt.value;
        }
        double age = (now - attempt.arrivedAt) / (DOUBLING_S * Timeline.SECOND);
        double size = meanWork > 0 ? work(attempt.query) / meanWork : 0;
        double gain = 1 + (LARGEST_GAIN - 1) / (1 + Math.pow(LARGE / size, STEEPNESS));
        return attempt.value * (1 + Math.pow(age, 4) * gain);
    }

    private static double work(Query query) {
        return query.cores() * query.durationS();
    }
}
