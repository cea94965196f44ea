package dev.tollgate.analysis.bound;

import java.util.List;

/**
 * What no scheduler can beat on a trace.
 *
 * @param mostValue no schedule admits more
 * @param refusedPercent no schedule refuses a smaller share of the offered value
 * @param delayS how long past its {@code max_wait_s} hindsight may start a query
 * @param enlargements the sites and links that have a price, the dearest first
 */
public record Bound(
        long queries,
        double offeredValue,
        double mostValue,
        double refusedPercent,
        double delayS,
        double slotS,
        List<Enlargement> enlargements) {
    /**
     * What 1% more of a site's cores, or of both directions of a link, would add to the value that hindsight admits. It
     * is a rate at today's size: each further 1% adds less.
     *
     * @param capacity in the unit, which is {@code cores} or {@code Gbit/s}
     */
    public record Enlargement(String name, double capacity, String unit, double valuePerPercent) {}
}
