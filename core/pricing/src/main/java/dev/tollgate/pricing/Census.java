package dev.tollgate.pricing;

import dev.tollgate.model.Input;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import java.util.Arrays;
import java.util.Map;

/** Running means over one cell's recent queries. No single query, however absurd, moves one by much. */
final class Census {
    // The places of the figures among the means.
    static final int VALUE = 0;
    static final int LOG_VALUE = 1;
    static final int CORES = 2;
    static final int GB = 3;
    static final int WORK = 4;
    static final int WORK_SQUARED = 5;
    static final int WORK_TIMES_DURATION = 6;
    static final int JOINS = 7;
    // The rest are over admissions: amounts times durations, summed over a placement's sites or links.
    static final int MILLICORES = 8;
    static final int MILLICORES_SQUARED = 9;
    static final int KBPS = 10;
    static final int KBPS_SQUARED = 11;
    static final int FIGURES = 12;

    private static final double MEMORY_QUERIES = 10_000;
    private static final double LARGEST_RISE = 0.05;
    /** While there are few queries, one may still count as this many ordinary ones. */
    private static final double EARLY_OUTLIER = 10;

    private final double[] means = new double[FIGURES];
    private final double[] counts = new double[FIGURES];

    void offered(Query query, double value, double durationS) {
        if (value > 0) {
            add(VALUE, value);
            means[LOG_VALUE] += step(LOG_VALUE) * (Math.log(value) - means[LOG_VALUE]);
        }
        boolean joins = query.singleSite();
        for (Input input : query.inputs()) {
            joins |= input.group() != null;
        }
        double work = query.cores() * durationS;
        means[JOINS] += step(JOINS) * ((joins ? 1 : 0) - means[JOINS]);
        add(GB, gb(query));
        add(CORES, query.cores());
        add(WORK, work);
        add(WORK_SQUARED, work * work);
        add(WORK_TIMES_DURATION, work * durationS);
    }

    void admitted(Placement placement, double durationS) {
        addAmounts(MILLICORES, MILLICORES_SQUARED, placement.reserved().millicores(), durationS);
        addAmounts(KBPS, KBPS_SQUARED, placement.reserved().kbps(), durationS);
    }

    void inherit(double[] earlier, double queries) {
        System.arraycopy(earlier, 0, means, 0, FIGURES);
        // A figure of which there was no sample yet must still follow the first ones at once.
        Arrays.setAll(counts, figure -> earlier[figure] != 0 || figure == LOG_VALUE || figure == JOINS ? queries : 0);
    }

    /** All that could travel. */
    static double gb(Query query) {
        double gb = 0;
        for (Input input : query.inputs()) {
            gb += input.gb() + input.outputGb();
        }
        return gb;
    }

    /** Forgets the values from before the run. */
    void restartValues(Slump.Run run) {
        means[VALUE] = run.value();
        means[LOG_VALUE] = run.logValue();
        counts[VALUE] = run.queries();
        counts[LOG_VALUE] = run.queries();
    }

    double usualValue() {
        return Scale.valueOf(means);
    }

    double[] means() {
        return means;
    }

    double queries() {
        return counts[CORES];
    }

    private void addAmounts(int plain, int squared, Map<String, Long> amounts, double durationS) {
        double sum = 0;
        double squares = 0;
        for (long amount : amounts.values()) {
            sum += (double) amount;
            squares += (double) amount * amount;
        }
        add(plain, sum * durationS);
        add(squared, squares * durationS);
    }

    private void add(int figure, double sample) {
        double step = step(figure);
        double mean = means[figure];
        double most = mean > 0 ? mean * Math.max(EARLY_OUTLIER, LARGEST_RISE / step) : sample;
        means[figure] += step * (Math.min(sample, most) - mean);
    }

    /** Twice the step of a plain mean, so that an odd first query fades fast. */
    private double step(int figure) {
        return Math.max(1 / MEMORY_QUERIES, 2 / (++counts[figure] + 1));
    }
}
