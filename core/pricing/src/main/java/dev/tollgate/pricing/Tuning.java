package dev.tollgate.pricing;

/**
 * Every tuned number of the default prices. They were fitted together to real and synthetic traffic, and the optimum is
 * flat: journal/prices.md has the evidence.
 *
 * @param site the curve of a site's cores
 * @param link the curve of a link, which is gentler, since one transfer is a larger share of it
 * @param admissionUsd what an ordinary admission is worth unless the topology says
 * @param refusalMemoryS how long a refusal keeps the rent up
 * @param trafficMemoryS how long an admission keeps the wall up. It is short, so that the wall follows a burst.
 * @param crowdingMemoryS how long a spell near the wall keeps the rent up
 * @param wallHorizonS the most seconds for which a query pays the wall, since the present fill says little of later
 * @param nextBlockerShare each resource that stood in a query's way takes this much of the blame of the one before
 * @param mostRentMultiple a refusal lifts the rent to at most this many times what that query could pay, so that retries
 *     of one huge query do not price out the rest
 * @param mostValueMultiple no query counts for more than this many usual ones
 * @param valueMemoryQueries how many queries the usual value is taken over
 * @param runMemoryQueries how many runs a real running time is taken over
 * @param planWeightQueries as how many runs the planned time counts
 * @param overdueMultiple a query that has run this many times longer than expected is learned from before it ends
 * @param herdQueries a cell guesses at the others' admissions only where more than this many come before their news
 */
record Tuning(
        Curve site,
        Curve link,
        double admissionUsd,
        double refusalMemoryS,
        double trafficMemoryS,
        double crowdingMemoryS,
        double wallHorizonS,
        double nextBlockerShare,
        double mostRentMultiple,
        double mostValueMultiple,
        double valueMemoryQueries,
        double runMemoryQueries,
        double planWeightQueries,
        double overdueMultiple,
        double herdQueries) {
    static final Tuning DEFAULT = new Tuning(
            new Curve(0.7, 0.61, 5.2, 0.09, 0.33, 47),
            new Curve(1.1, 0, 2.7, 0.25, 0.31, 7.8),
            28,
            250,
            38,
            118,
            45,
            0.5,
            40,
            20,
            200,
            28,
            2,
            8,
            20);

    /**
     * The price of one kind of resource.
     *
     * @param rentPerRefusal the rent when full, over the value refused a second
     * @param rentPerCrowding the rent when full, over the value a second that came while it was nearly full
     * @param rentGrowth the rent's exponent, from empty to full
     * @param freeFill below this fill there is no rent
     * @param wallPerTraffic the wall when full, over the value admitted a second
     * @param wallGrowth the wall's exponent, from empty to full
     */
    record Curve(
            double rentPerRefusal,
            double rentPerCrowding,
            double rentGrowth,
            double freeFill,
            double wallPerTraffic,
            double wallGrowth) {}
}
