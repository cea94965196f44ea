package dev.tollgate.admission;

/**
 * A way in for large queries. Prices weigh most on those, and the same ones are still the dearest five minutes later. So
 * near the end of a long wait, a large query may pay a few times its value. The bounds are narrow on purpose: past them,
 * each one that gets in pushes out a crowd, and waiting refuses more than it saves.
 */
final class LargeQueries {
    /** A query is large from this multiple of the mean work, and a giant from the next. */
    private static final double LARGE = 11;

    private static final double GIANT = 30;

    /** At the very end of its wait it may pay this many times its value on top. */
    private static final double MOST_GAIN = 4;

    /** The gain starts at this share of its wait. Until then a dip in prices may let it in at its own value. */
    private static final double FROM = 0.8;

    /** A shorter wait gains less, so that none is bought with a token {@code max_wait_s}. */
    private static final long LONG_WAIT = 240 * Timeline.SECOND;

    /** The mean is taken over about this many of the latest queries. */
    private static final int MEMORY = 4096;

    private double meanWork;
    private int seen;

    void arrived(Attempt attempt) {
        seen = Math.min(MEMORY, seen + 1);
        meanWork += (work(attempt) - meanWork) / seen;
    }

    /** The most that the query may cost now. */
    double thresholdOf(Attempt attempt, long now) {
        if (attempt.waits == 0
                || !attempt.mayWait()
                || work(attempt) < LARGE * meanWork
                || work(attempt) > GIANT * meanWork) {
            return attempt.value;
        }
        double waited = (double) (Math.min(now, attempt.waitsUntil) - attempt.arrivedAt);
        double late = Math.max(0, (waited / (double) (attempt.waitsUntil - attempt.arrivedAt) - FROM) / (1 - FROM));
        return attempt.value * (1 + MOST_GAIN * Math.pow(late * Math.min(1, waited / LONG_WAIT), 2));
    }

    private static double work(Attempt attempt) {
        return attempt.query.cores() * attempt.expectedS;
    }
}
