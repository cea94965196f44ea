package dev.tollgate.pricing;

/** The geometric mean of recent queries' values. Pressure is counted in it, so prices fall as soon as values do. */
final class UsualValue {
    /** Keeps every ratio to it finite. */
    private static final double LEAST = 1e-12;

    private final Tuning tuning;
    private double usual = 1;
    private double queries;

    UsualValue(Tuning tuning) {
        this.tuning = tuning;
    }

    double get() {
        return usual;
    }

    /** A value as a multiple of the usual one, capped so that one outlier moves no price. */
    double multiple(double value) {
        return Math.min(tuning.mostValueMultiple(), value / usual);
    }

    void add(double value) {
        if (value > 0) {
            queries = Math.min(tuning.valueMemoryQueries(), queries + 1);
            usual = Math.max(LEAST, usual * Math.pow(multiple(Math.max(LEAST, value)), 1 / (queries + 1)));
        }
    }

    void inherit(double earlier) {
        usual = Math.max(LEAST, earlier);
        queries = tuning.valueMemoryQueries();
    }
}
