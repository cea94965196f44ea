package dev.tollgate.pricing;

/** What bursts have done to one resource, and what it charges in the next. */
final class BurstCurve {
    // The next burst's level is made of these shares of the last one's level, and of the rent and wall at its peak.
    private static final double BURST_KEPT = 0.4;
    private static final double BURST_RENT = 0.3;
    private static final double BURST_WALL = 0.1;
    private static final double HIGHEST_BURST_LEVEL = 3;

    // The pace wall's height and growth, over those of the wall, and the most that its exponent can be.
    private static final double SITE_PACE = 0.3;
    private static final double LINK_PACE = 1;
    private static final double PACE_GROWTH = 0.55;
    private static final double HIGHEST_PACE = 2;
    /** Prices held the last bursts back, so the next would take more room than they did. */
    private static final double RISE_WANTED = 1.5;

    private static final double RISE_KEPT = 0.8;

    private final Curve curve;

    /** What the whole resource costs for one burst, in ordinary queries, on top of the toll on all cores. */
    double level;

    /** By how much the fill has risen in recent bursts. */
    double rise;

    /** The fill before the present burst. */
    double calmFill;

    double peakFill;

    BurstCurve(Curve curve) {
        this.curve = curve;
    }

    /** Moves the level by how full the resource got in the burst. */
    void learnFromBurst(double usualValue) {
        double next = level * (BURST_KEPT + BURST_RENT * curve.rent(peakFill))
                + BURST_WALL * curve.wall(peakFill) / usualValue;
        level = Math.min(next, HIGHEST_BURST_LEVEL * curve.wallHeight / usualValue);
        rise = Math.max(peakFill - calmFill, RISE_KEPT * rise);
    }

    /**
     * What a share of the resource costs under a second wall, at the fill with which a burst will end if the rest of it
     * takes its usual room. It keeps the first queries of a burst from taking a hot resource that the last ones need too.
     */
    double paceCost(double fill, double share, double shareToCome) {
        double atEnd = fill + shareToCome * Math.min(1 - calmFill, RISE_WANTED * rise);
        double growth = PACE_GROWTH * curve.wallGrowth;
        double height = (curve.isLink ? LINK_PACE : SITE_PACE) * curve.wallHeight;
        return height * Math.exp(Math.min(HIGHEST_PACE, growth * (atEnd - 1))) * LearnedTariff.area(growth, share);
    }
}
