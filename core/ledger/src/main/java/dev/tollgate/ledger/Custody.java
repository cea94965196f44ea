package dev.tollgate.ledger;

import dev.tollgate.model.Estate;
import dev.tollgate.model.FeatureLevel;
import dev.tollgate.model.Ownership;
import dev.tollgate.model.Resource;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * What a cell has been given by the configuration, but may not use yet. A stored format, and never changed in place. A
 * version can be lost with the cells that have it, and its new names be given to others. So a new site's IDs, and new
 * sites and links, are used only once they are settled: every other cell knows of them.
 *
 * @param withheld by resource: all of it until it is settled, and then what may be in use under its former indexes
 * @param inheritedAtMs by resource, the lease time at which it came to this cell
 */
public record Custody(int settledSites, int settledResources, long[] withheld, long[] inheritedAtMs) {
    /** More than any capacity, yet safe to add to. */
    public static final long EVERYTHING = 1L << 56;

    static Custody founding(Estate estate, int cell) {
        return allSettled(estate).inheriting(estate, cell, 0, 0);
    }

    public long withheld(int resource) {
        return resource < withheld.length ? withheld[resource] : 0;
    }

    /** The level rises only once every cell has the version before. A new quota must not stop its tenant meanwhile. */
    Custody amended(Estate before, Estate after, int cell, long clockMs) {
        if (!after.hasLevel(FeatureLevel.ONE) || after.cellCount() == 1) {
            return allSettled(after);
        }
        Custody known = before.hasLevel(FeatureLevel.ONE) ? this : allSettled(before);
        long[] amounts = Arrays.copyOf(known.withheld, after.resourceCount());
        IntStream.range(before.resourceCount(), amounts.length)
                .filter(index -> after.resource(index).owner() == cell
                        && after.resource(index).kind() != Resource.Kind.QUOTA)
                .forEach(index -> amounts[index] = EVERYTHING);
        return new Custody(known.settledSites, known.settledResources, amounts, inheritedAtMs)
                .inheriting(after, cell, before.resourceCount(), clockMs);
    }

    Custody settling(Estate estate, int sites, int resources) {
        long[] amounts = withheld.clone();
        IntStream.range(settledResources, Math.min(resources, amounts.length))
                .filter(index -> !estate.inherited(index))
                .forEach(index -> amounts[index] = 0);
        return new Custody(
                Math.max(settledSites, sites), Math.max(settledResources, resources), amounts, inheritedAtMs);
    }

    Custody withholdingAtMost(int resource, long amount) {
        long[] lowered = withheld.clone();
        lowered[resource] = Math.min(lowered[resource], amount);
        return new Custody(settledSites, settledResources, lowered, inheritedAtMs);
    }

    private static Custody allSettled(Estate estate) {
        return new Custody(estate.siteCount(), estate.resourceCount(), new long[0], new long[0]);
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
        return new Custody(settledSites, settledResources, amounts, times);
    }
}
