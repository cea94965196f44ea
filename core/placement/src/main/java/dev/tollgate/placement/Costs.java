package dev.tollgate.placement;

import org.jspecify.annotations.Nullable;

/**
 * What one query pays for its whole duration, in the unit of its value. Amounts are millicores or kbit/s, on top of
 * what is in use. They never pass the resource's capacity, and a resource with no capacity is never asked about.
 */
public interface Costs {
    /** The price of taking the amount: 0 for none, never falling, and convex. */
    double cost(int resource, double amount);

    /** The price of one dollar of the transfer bill. */
    double usdWeight();

    /** The same query's prices as they move with another room, which this call does not read. Null if they cannot. */
    default @Nullable Costs following(AvailableCapacity other) {
        return null;
    }
}
