package dev.tollgate.analysis.bound;

/**
 * A query as hindsight sees it, with its real running time.
 *
 * @param waitS how long after {@code atS} it may start
 * @param mayPause whether it may spend that time at any point of its run
 * @param resultRoutes the index of the routes to the result site, or -1 if there is no output
 */
record Bid(double value, double atS, double waitS, boolean mayPause, double runsS, int resultRoutes, Work[] works) {
    /** From then on it can only go on running, or end. */
    double lastChoiceS() {
        return atS + waitS + (mayPause ? runsS : 0);
    }

    /** It holds its room at least from its latest start until a replacement comes. */
    Bid replacedAt(double replacedS) {
        double heldS = Math.max(0, replacedS - atS - waitS);
        return heldS < runsS ? new Bid(value, atS, waitS, mayPause, heldS, resultRoutes, works) : this;
    }

    /** How many choices a purchase makes: a site for each work, and a copy for each read. */
    int choices() {
        int count = works.length;
        for (Work work : works) {
            count += work.reads().length;
        }
        return count;
    }

    /** Inputs that run at one site. At linear prices splitting never gains, so a splittable input does too. */
    record Work(double millicores, double outputKbps, int[] sites, Read[] reads) {}

    /** An input that may have to travel, with the index of the routes from each copy. */
    record Read(double kbps, int[] routes) {}
}
