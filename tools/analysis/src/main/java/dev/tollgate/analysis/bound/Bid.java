package dev.tollgate.analysis.bound;

/**
 * A query as hindsight sees it, with its real running time.
 *
 * @param waitS how long after {@code atS} it may start
 * @param resultRoutes the index of the routes to the result site, or -1 if there is no output
 */
record Bid(double value, double atS, double waitS, double runsS, int resultRoutes, Work[] works) {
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
