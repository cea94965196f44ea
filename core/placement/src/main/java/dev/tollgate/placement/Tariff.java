package dev.tollgate.placement;

import dev.tollgate.model.Query;

/** Prices as a solver sees them. Each result is used for one plan, on one thread. */
public interface Tariff {
    /** What the query would pay now. */
    Costs present(Query query, AvailableCapacity room);

    /**
     * What it would pay if nothing else were running, with the room's capacities. This is never more than {@link
     * #present} asks, and has the same weight on dollars.
     */
    Costs idle(Query query, AvailableCapacity room);
}
