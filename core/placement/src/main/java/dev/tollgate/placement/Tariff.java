package dev.tollgate.placement;

import dev.tollgate.model.Query;
import org.jspecify.annotations.Nullable;

/** Prices as a solver sees them. Each result is used for one plan, on one thread. */
public interface Tariff {
    /** What the query would pay now. */
    Costs present(Query query, AvailableCapacity room);

    /**
     * What it would pay if nothing else were running, with the room's capacities. This is never more than {@link
     * #present} asks, and has the same weight on dollars.
     */
    Costs idle(Query query, AvailableCapacity room);

    /**
     * What it would pay on top of {@link #present}, or null for nothing. A premium can refuse a query, or move it to a place
     * with no higher bill. No money is spent to avoid one, so it puts no weight on dollars.
     */
    default @Nullable Costs premium(Query query, AvailableCapacity room) {
        return null;
    }

    /**
     * A value with which a refused query would be admitted.
     *
     * @param excess how much more it costs than on an idle estate
     * @param charge the part of that which is paid for the room, and not for a larger bill
     */
    default double valueNeeded(Query query, double excess, double charge) {
        return excess;
    }
}
