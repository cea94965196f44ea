package dev.tollgate.admission.state;

import dev.tollgate.model.GuaranteeRaise;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;

/**
 * What queries from before a change of guarantees hold of a site, and no pool has room for. It comes out of the shared
 * pool first, and then out of the guarantees that were raised last.
 */
public final class Overdraft {
    private Overdraft() {}

    /**
     * What each of the site's pools must leave idle for it. Those that bear none may be left out.
     *
     * @param unpooled by how much more is taken of the site than of all its pools
     */
    public static Map<ResourceState, Long> byPool(
            Room room, ResourceState site, long unpooled, ToLongFunction<ResourceState> taken) {
        long amount = unpooled;
        for (ResourceState pool : room.poolsOf(site)) {
            amount += Math.max(0, taken.applyAsLong(pool) - pool.capacity());
        }
        return divide(room, site, amount, pool -> Math.max(0, pool.capacity() - taken.applyAsLong(pool)));
    }

    /** The shared pool is charged with all of it, even with what it cannot bear. */
    public static Map<ResourceState, Long> divide(
            Room room, ResourceState site, long amount, ToLongFunction<ResourceState> idle) {
        List<ResourceState> pools = room.poolsOf(site);
        if (amount <= 0 || pools.isEmpty()) {
            return Map.of();
        }
        Map<ResourceState, Long> parts = new HashMap<>(Map.of(pools.get(0), amount));
        long owed = amount - idle.applyAsLong(pools.get(0));
        for (Iterator<GuaranteeRaise> raises = room.ledger().raises().iterator(); owed > 0 && raises.hasNext(); ) {
            GuaranteeRaise raise = raises.next();
            ResourceState pool = room.named(raise.pool());
            if (pool.resource().from() == site.resource().from()
                    && !room.estate().isLifted(pool.index)) {
                long left = idle.applyAsLong(pool) - parts.getOrDefault(pool, 0L);
                long part = Math.min(Math.min(owed, raise.millicores()), left);
                parts.merge(pool, part, Long::sum);
                owed -= part;
            }
        }
        return parts;
    }

    /** By how much the figure is greater for the site than for all its pools. */
    public static long unpooled(Room room, ResourceState site, ToLongFunction<ResourceState> figure) {
        long more = figure.applyAsLong(site);
        for (ResourceState pool : room.poolsOf(site)) {
            more -= figure.applyAsLong(pool);
        }
        return more;
    }
}
