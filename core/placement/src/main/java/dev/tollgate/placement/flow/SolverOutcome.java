package dev.tollgate.placement.flow;

import org.jspecify.annotations.Nullable;

/**
 * What a search found.
 *
 * @param nearest the cheapest flow that fits, or else the one that overflows least. Null if there is not even a route.
 * @param impossible whether it is proved that no flow fits
 */
record SolverOutcome(@Nullable Flow nearest, boolean impossible) {
    @Nullable
    Flow fitting() {
        return nearest != null && nearest.fits() ? nearest : null;
    }
}
