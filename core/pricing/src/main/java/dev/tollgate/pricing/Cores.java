package dev.tollgate.pricing;

import dev.tollgate.model.Estate;
import dev.tollgate.placement.AvailableCapacity;

/**
 * The cores of all the sites that answer, as one pool.
 *
 * @param rentPerS the mean level, for one core
 * @param burstLevel the mean of the sites' own prices for a burst, for one core
 */
record Cores(double total, double used, double rentPerS, double burstLevel) {
    static final Cores UNKNOWN = new Cores(0, 0, 0, 0);

    static Cores of(Estate estate, AvailableCapacity room, Curves curves, BurstCurves burstCurves) {
        double total = 0;
        double used = 0;
        double levels = 0;
        double burstLevels = 0;
        for (int site = 0; site < estate.siteCount(); site++) {
            int resource = estate.compute(site);
            if (room.reachable(resource)) {
                total += room.capacity(resource) / 1e3;
                used += Math.min(room.used(resource), room.capacity(resource)) / 1e3;
                levels += curves.get(resource).level;
                burstLevels += burstCurves.get(resource).level * curves.scale().value();
            }
        }
        return total > 0 ? new Cores(total, used, levels / total, burstLevels / total) : UNKNOWN;
    }
}
