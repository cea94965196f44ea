package dev.tollgate.placement.flow;

import java.util.List;

/**
 * A way to run a whole query, which may overflow.
 *
 * @param sites the site of each whole task
 * @param cost along the market's segments, with its penalty
 */
record Flow(List<Part> parts, int[] sites, double cost, boolean fits) {
    record Part(Column column, double share) {}
}
