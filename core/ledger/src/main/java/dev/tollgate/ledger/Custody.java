package dev.tollgate.ledger;

import dev.tollgate.model.Estate;
import dev.tollgate.model.FeatureLevel;
import dev.tollgate.model.Ownership;
import java.util.Arrays;

/**
 * What a cell has been given by the configuration, but may not use yet. A stored format, and never changed in place.
 *
 * @param settledSites how many of the sites every other cell knows of. The IDs of the rest are not decided, since their
 *     version could be lost with the cells that have it, and the name be given another home.
 * @param withheld by resource, the most that may still be in use under its former indexes
 * @param inheritedAtMs by resource, the lease time at which it came to this cell
 */
public record Custody(int settledSites, long[] withheld, long[] inheritedAtMs) {
    /** More than any capacity, yet safe to add to. */
    public static final long EVERYTHING = 1L << 56;

    static Custody founding(Estate estate, int cell) {
        return new Custody(estate.siteCount(), new long[0], new long[0]).inheriting(estate, cell, 0, 0);
    }

    public long withheld(int resource) {
        return resource < withheld.length ? withheld[resource] : 0;
    }

    Custody amended(Estate before, Estate after, int cell, long clockMs) {
        int settled = before.hasLevel(FeatureLevel.ONE) ? settledSites : before.siteCount();
        return new Custody(settled, withheld, inheritedAtMs).inheriting(after, cell, before.resourceCount(), clockMs);
    }

    Custody settling(int sites) {
        return new Custody(Math.max(settledSites, sites), withheld, inheritedAtMs);
    }

    Custody withholdingAtMost(int resource, long amount) {
        long[] lowered = withheld.clone();
        lowered[resource] = Math.min(lowered[resource], amount);
        return new Custody(settledSites, lowered, inheritedAtMs);
    }

    private Custody inheriting(Estate estate, int cell, int firstNew, long clockMs) {
        if (estate.moves().isEmpty()) {
            return this;
        }
        long[] amounts = Arrays.copyOf(withheld, estate.resourceCount());
        long[] times = Arrays.copyOf(inheritedAtMs, estate.resourceCount());
        for (Ownership.Move move : estate.moves()) {
            amounts[move.from()] = 0;
            if (move.to() >= firstNew && estate.resource(move.to()).owner() == cell) {
                amounts[move.to()] = EVERYTHING;
                times[move.to()] = clockMs;
            }
        }
        return new Custody(settledSites, amounts, times);
    }
}
