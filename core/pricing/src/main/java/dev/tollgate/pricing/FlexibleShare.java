package dev.tollgate.pricing;

/** The share of recent work that can fall back on spare capacity. */
final class FlexibleShare {
    /** Less than this is dropped, which keeps the arithmetic clear of subnormal numbers. */
    private static final double NEGLIGIBLE_CORE_S = 1e-6;

    private double flexibleCoreS;
    private double allCoreS;

    void add(double coreS, boolean flexible) {
        allCoreS += coreS;
        flexibleCoreS += flexible ? coreS : 0;
    }

    void fade(double kept) {
        allCoreS = allCoreS < NEGLIGIBLE_CORE_S ? 0 : allCoreS * kept;
        flexibleCoreS = flexibleCoreS < NEGLIGIBLE_CORE_S ? 0 : flexibleCoreS * kept;
    }

    double get() {
        return Math.min(1, flexibleCoreS / Math.max(NEGLIGIBLE_CORE_S, allCoreS));
    }
}
