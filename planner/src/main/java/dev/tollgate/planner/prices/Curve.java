package dev.tollgate.planner.prices;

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
     */
    record Form(
            double rentGrowth, double headroom, double wallLumps, double wallHeight, double wallTime, double feed) {}

    static final Form SITE = new Form(0.5, 0.5, 1.65, 0.95, 0.22, 0.5);
    static final Form LINK = new Form(0.38, 0.2, 1.1, 0.58, 0.33, 0.7);

    private static final double SMALLEST_LUMP = 4e-4;
    /** Wider walls would refuse a little less, but keep a quarter of a site idle for it. */
    private static final double LARGEST_SITE_LUMP = 0.016;

    private static final double LARGEST_LINK_LUMP = 0.1;
    /** How much queries need the links if none has a join. Outputs travel too. */
    private static final double NEED_WITHOUT_JOINS = 0.4;
    /** The fill to come is taken to be at most this far above full. */
    private static final double MOST_OVERFILL = 0.05;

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

    double rentGrowth = 1;
    double usualFill = 1;
    double wallGrowth = 1;
    double wallHeight;

    Curve(boolean isLink) {
        this.isLink = isLink;
        form = isLink ? LINK : SITE;
    }

    void reshape(double lump, Scale scale) {
        double bounded = Math.min(isLink ? LARGEST_LINK_LUMP : LARGEST_SITE_LUMP, Math.max(SMALLEST_LUMP, lump));
        double spread = Math.sqrt(bounded);
        rentGrowth = form.rentGrowth() / spread;
        usualFill = 1 - form.headroom() * spread;
        wallGrowth = 1 / (form.wallLumps() * bounded);
        double dependence = isLink ? NEED_WITHOUT_JOINS + scale.joinShare() : 1;
        wallHeight = form.wallHeight() * scale.value() * dependence * form.wallLumps() * wallGrowth;
    }

    /** Moves the level toward the present price, so that it settles at the mean price: a step of dual ascent. */
    void learn(double fill, double step, double memoryS) {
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
        return Math.exp(rentGrowth * Math.min(1 - usualFill + MOST_OVERFILL, fill - meanFill - endings[horizon]));
    }

    double wall(double fill) {
        return wallHeight * Math.exp(wallGrowth * (fill - 1));
    }
}
