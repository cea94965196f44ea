package dev.tollgate.pricing;

/**
 * One resource's price, as the sum of two exponentials of its fill. The rent, paid by the second, is gentle, and decides
 * which large queries are worth their room. The wall, paid once, is steep, and keeps the last of the room for small ones.
 */
final class Curve {
    /**
     * The shape of a kind of resource. Widths are in lumps, a lump being the share of the resource that its load usually
     * comes in, or in spreads, a spread being the square root of that, by which the fill wanders.
     *
     * @param rentGrowth by how much the rent's exponent grows over one spread
     * @param headroom in spreads below full, where the rent equals the level
     * @param wallLumps the width over which the wall grows by e
     * @param wallHeight what a lump costs on a full resource, in ordinary queries
     * @param wallTime the share of the memory for which a query must run to pay half of the wall
     * @param feed how strongly the wall raises the level
     * @param largestLump wider walls would refuse a little less, but keep a quarter of the room idle for it
     * @param learningMemories how long the level takes to follow the price
     * @param laterGrowth the share of the rent's growth that applies to the fill to come, which is less certain
     * @param steadiness how far a long query meets the wall at the fill of the last seconds, not of this instant
     */
    record Form(
            double rentGrowth,
            double headroom,
            double wallLumps,
            double wallHeight,
            double wallTime,
            double feed,
            double largestLump,
            double learningMemories,
            double laterGrowth,
            double steadiness) {}

    static final Form SITE = new Form(0.65, 0.46, 1.58, 0.9, 0.18, 0.55, 0.018, 1.25, 0.85, 0.7);
    static final Form LINK = new Form(0.37, 0.17, 1.35, 0.55, 0.14, 0.58, 0.065, 1.85, 1, 0);

    private static final double SMALLEST_LUMP = 4e-4;
    /** How much queries need the links if none has a join. Outputs travel too. */
    private static final double NEED_WITHOUT_JOINS = 0.4;
    /** The fill to come is taken to be at most this far above full. */
    private static final double MOST_OVERFILL = 0.05;

    private static final double RECENT_MEMORIES = 0.04;

    private static final double LARGEST_STEP = 0.2;
    /** A resource that stays full for days must not leave a level that takes hours to come down. */
    private static final double HIGHEST_LEVEL = 300;

    final boolean isLink;
    final Mirror mirror = new Mirror();
    private final Form form;

    /** The mean price of the whole resource for one second. It is what is learned. */
    double level;

    /** The fill's slow mean. */
    double meanFill;
    /** See {@link Endings#unusual}, by horizon. */
    final double[] endings = new double[Endings.HORIZONS.length];

    /** Unknown to a new leader, which must not take a full site for one that has just filled. */
    private double recentFill = Double.NaN;

    double rentGrowth = 1;
    double usualFill = 1;
    double wallGrowth = 1;
    double wallHeight;

    Curve(boolean isLink) {
        this.isLink = isLink;
        form = isLink ? LINK : SITE;
    }

    /** @param headroom see {@link PatientShare#headroom} */
    void reshape(double lump, Scale scale, double headroom) {
        double bounded = Math.min(form.largestLump(), Math.max(SMALLEST_LUMP, lump));
        double spread = Math.sqrt(bounded);
        rentGrowth = form.rentGrowth() / spread;
        usualFill = 1 - headroom * form.headroom() * spread;
        wallGrowth = 1 / (form.wallLumps() * bounded);
        double dependence = isLink ? NEED_WITHOUT_JOINS + scale.joinShare() : 1;
        wallHeight = form.wallHeight() * scale.value() * dependence * form.wallLumps() * wallGrowth;
    }

    /**
     * Moves the level toward the present price, so that it settles at the mean price: a step of dual ascent.
     *
     * @param longestS the most that it may take to follow
     */
    void learn(double fill, double elapsedS, double memoryS, double longestS) {
        double recentStep = Math.min(1, elapsedS / (RECENT_MEMORIES * memoryS));
        recentFill = Double.isNaN(recentFill) ? fill : recentFill + recentStep * (fill - recentFill);
        double step = elapsedS / Math.min(form.learningMemories() * memoryS, longestS);
        level += Math.min(LARGEST_STEP, step) * (price(fill, memoryS) - level);
        level = Math.min(level, HIGHEST_LEVEL * wallHeight / memoryS);
    }

    /** Of the whole resource for one second, with the wall spread over the fill's memory. */
    double price(double fill, double memoryS) {
        return level * rent(fill) + form.feed() * wall(fill) / memoryS;
    }

    /** As a multiple of the level. */
    double rent(double fill) {
        return Math.exp(rentGrowth * (fill - usualFill));
    }

    /** The same over the time to a horizon, by how far the fill will then have been from its mean. */
    double rentUntil(int horizon, double fill) {
        return Math.exp(form.laterGrowth()
                * rentGrowth
                * Math.min(1 - usualFill + MOST_OVERFILL, fill - meanFill - endings[horizon]));
    }

    /** By what share the wall is higher for a very long query, to which a passing rise or dip matters little. */
    double steadying(double fill) {
        return form.steadiness() == 0 || Double.isNaN(recentFill)
                ? 0
                : form.steadiness() * Math.expm1(Math.min(1, wallGrowth * (recentFill - fill)));
    }

    double wall(double fill) {
        return wallHeight * Math.exp(wallGrowth * (fill - 1));
    }
}
