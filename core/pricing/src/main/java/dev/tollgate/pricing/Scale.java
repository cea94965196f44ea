package dev.tollgate.pricing;

/**
 * The units in which all prices are set. They come from the traffic, which is why there is nothing to tune.
 *
 * @param value of an ordinary query
 * @param turnoverS how long a core is usually held
 * @param memoryS how long a resource's fill takes to forget its past, which long queries stretch
 * @param millicores what the usual unit of a site's load is held in pieces of, or 0 if that is not known
 * @param kbps likewise for a link
 * @param valuePerGb what a large query is worth for each GB that it reads
 * @param joinShare of the queries. A join has no way around the links.
 */
record Scale(
        double value,
        double turnoverS,
        double memoryS,
        double millicores,
        double kbps,
        double valuePerGb,
        double joinShare) {
    /** Before any query, there is nothing to protect. */
    static final Scale UNKNOWN = new Scale(0, 1, 1, 0, 0, 0, 0);

    /** A few queries of huge value must not price out all the others: the mean is held near the geometric mean. */
    private static final double MOST_VALUE_SKEW = 10;

    private static final double PULL_OF_LONG_QUERIES = 0.35;
    private static final double SHORTEST_S = 0.5;

    /** From the means of a {@link Census}. */
    static Scale of(double[] means) {
        double value = valueOf(means);
        double turnoverS = Math.max(SHORTEST_S, ratio(means, Census.WORK, Census.CORES));
        double longS = Math.max(turnoverS, ratio(means, Census.WORK_TIMES_DURATION, Census.WORK));
        return new Scale(
                value,
                turnoverS,
                turnoverS * Math.pow(longS / turnoverS, PULL_OF_LONG_QUERIES),
                ratio(means, Census.MILLICORES_SQUARED, Census.MILLICORES),
                ratio(means, Census.KBPS_SQUARED, Census.KBPS),
                value * ratio(means, Census.WORK, Census.WORK_SQUARED) * ratio(means, Census.WORK, Census.GB),
                means[Census.JOINS]);
    }

    static double valueOf(double[] means) {
        return Math.min(means[Census.VALUE], MOST_VALUE_SKEW * Math.exp(means[Census.LOG_VALUE]));
    }

    private static double ratio(double[] means, int over, int under) {
        return means[under] > Double.MIN_NORMAL ? means[over] / means[under] : 0;
    }
}
