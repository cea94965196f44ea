package dev.tollgate.pricing;

/** The geometric mean of recent queries' values. Pressure is counted in it, so prices fall as soon as values do. */
final class UsualValue {
    /** Keeps every ratio to it finite. */
    static final double LEAST = 1e-12;

    private final Tuning tuning;
    private double usual = 1;
    private double meanMultiple = 1;
    private double queries;

    UsualValue(Tuning tuning) {
        this.tuning = tuning;
    }

    double get() {
        return usual;
    }

    /** What a recent query has counted for on average, which is more than the usual value if values differ. */
    double mean() {
        return usual * meanMultiple;
    }

    double meanMultiple() {
        return meanMultiple;
    }

    /** Another cell's mean value, capped as another tenant's is, since it may be just that. */
    double multipleOfPeer(double mean) {
        return Math.min(tuning.mostTenantMultiple() * meanMultiple, mean / usual);
    }

    /** A value as a multiple of the usual one, capped so that one outlier moves no price. */
    double multiple(double value) {
        return Math.min(tuning.mostValueMultiple(), value / usual);
    }

    void add(double value) {
        if (value > 0) {
            queries = Math.min(tuning.valueMemoryQueries(), queries + 1);
            usual = Math.max(LEAST, usual * StrictMath.pow(multiple(Math.max(LEAST, value)), 1 / (queries + 1)));
            meanMultiple += (multiple(value) - meanMultiple) / (queries + 1);
        }
    }

    void inherit(double earlier) {
        usual = Math.max(LEAST, earlier);
        queries = tuning.valueMemoryQueries();
    }
}
