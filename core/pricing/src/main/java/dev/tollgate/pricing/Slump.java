package dev.tollgate.pricing;

/**
 * Tells when the dear queries that set the prices have stopped coming. A run of cheap ones is no proof alone, since a
 * flood of them can come between two dear ones: time must have passed as well.
 */
final class Slump {
    /** A query is cheap if it is worth less than this share of the usual value. */
    private static final double CHEAP = 0.25;
    /** This many dear queries must be missing, both by count and by time. Chance does that once in a million. */
    private static final double MISSING = 14;

    private static final double MEMORY_QUERIES = 200;

    /** If dear queries come back within this many memories, cheap ones are still in their way. */
    private static final double SOON_MEMORIES = 2;

    private static final double GAPS_TO_OUTWAIT = 1.5;

    private double seen;
    private double dearShare;
    /** The share as it stood when the run began. */
    private double expectedShare;

    private double lastDearAtS;
    /** What counted as dear until the last slump, and when that last came. */
    private double goneValue = Double.POSITIVE_INFINITY;

    private double goneAtS;
    /** A pause that was taken for a slump is not taken for one again. */
    private double patienceS;

    private boolean emptied;
    private int run;
    private double values;
    private double logValues;

    /**
     * The cheap queries since the last dear one.
     *
     * @param value their mean
     * @param logValue the mean of their logarithms
     */
    record Run(int queries, double value, double logValue) {}

    /** Returns whether the slump is now proved. */
    boolean offered(double value, double usualValue, double usualPerS, double memoryS, double nowS) {
        if (value >= goneValue) {
            double gapS = nowS - goneAtS;
            patienceS = gapS < SOON_MEMORIES * memoryS ? GAPS_TO_OUTWAIT * gapS : 0;
            goneValue = Double.POSITIVE_INFINITY;
        }
        boolean dear = value >= CHEAP * usualValue;
        dearShare += Math.max(1 / MEMORY_QUERIES, 1 / ++seen) * ((dear ? 1 : 0) - dearShare);
        if (dear) {
            expectedShare = dearShare;
            lastDearAtS = nowS;
            emptied = false;
            endRun();
            return false;
        }
        run++;
        values += value;
        logValues += Math.log(value);
        double due = emptied ? run : Math.min(run, usualPerS * (nowS - lastDearAtS - patienceS));
        if (due * expectedShare < MISSING) {
            return false;
        }
        goneValue = CHEAP * usualValue;
        goneAtS = lastDearAtS;
        patienceS = 0;
        return true;
    }

    /** Nothing runs anywhere, so the dear queries have been gone for as long as any of them took. */
    void estateIsEmpty() {
        emptied = true;
    }

    Run takeRun() {
        Run taken = new Run(run, values / run, logValues / run);
        seen = 0;
        expectedShare = 0;
        endRun();
        return taken;
    }

    private void endRun() {
        run = 0;
        values = 0;
        logValues = 0;
    }
}
