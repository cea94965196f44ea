package dev.tollgate.placement;

/**
 * What one query pays for its whole duration, in the unit of its value. Amounts are millicores or kbit/s, on top of
 * what is in use. They never pass the resource's capacity, and a resource with no capacity is never asked about.
 */
public interface Costs {
    /** The price of taking the amount: 0 for none, never falling, and convex. */
    double cost(int resource, double amount);

    /** The price of one dollar of the transfer bill. */
    double usdWeight();

    /** A price this small is not worth a search for a way around it. */
    default double negligible() {
        return 0;
    }
}
