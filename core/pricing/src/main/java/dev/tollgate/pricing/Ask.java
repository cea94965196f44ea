package dev.tollgate.pricing;

/**
 * A query, as far as a toll on cores goes.
 *
 * @param durationS for how long it is expected to run
 */
record Ask(double cores, double durationS, double value) {
    double work() {
        return cores * durationS;
    }

    /** The highest toll on a core that it would pay, on top of the rent. */
    double surplusPerCore(double rentPerCoreS) {
        return value / cores - rentPerCoreS * durationS;
    }
}
