package dev.tollgate.pricing;

import dev.tollgate.placement.AvailableCapacity;
import dev.tollgate.placement.Costs;

/**
 * What one query pays: the area under two exponentials of each resource's fill. The gentle rent refuses the queries that
 * are worth least for their room and time. The steep wall keeps the last of the room for small ones.
 *
 * @param rentS for how long it pays the rent, times the usual value
 * @param wallS likewise for the wall
 */
record Charge(Levels levels, AvailableCapacity room, double rentS, double wallS, double usdWeight) implements Costs {
    /** An exponential this far below its top is not worth computing. */
    private static final double LOWEST_EXPONENT = -16;

    @Override
    public double cost(int resource, double amount) {
        Tuning.Curve curve = levels.curve(resource);
        double from = levels.fill(resource, room);
        double to = from + amount / (double) room.capacity(resource);
        double rent = levels.rent(resource);
        double wall = levels.wall(resource);
        double cost = 0;
        if (rent > 0 && to > curve.freeFill()) {
            double start = Math.max(from, curve.freeFill());
            double free = height(curve.rentGrowth(), curve.freeFill());
            cost += rentS * rent * Math.max(0, area(curve.rentGrowth(), start, to) - free * (to - start));
        }
        if (wall > 0 && curve.wallGrowth() * (to - 1) > LOWEST_EXPONENT) {
            cost += wallS * wall * area(curve.wallGrowth(), from, to);
        }
        return cost;
    }

    /** What all of the resource would cost at the price of its next unit. */
    double marginalCost(int resource) {
        Tuning.Curve curve = levels.curve(resource);
        double fill = levels.fill(resource, room);
        double rent = Math.max(0, height(curve.rentGrowth(), fill) - height(curve.rentGrowth(), curve.freeFill()));
        return rentS * levels.rent(resource) * rent + wallS * levels.wall(resource) * height(curve.wallGrowth(), fill);
    }

    private static double height(double growth, double fill) {
        return Math.exp(growth * (fill - 1));
    }

    private static double area(double growth, double from, double to) {
        return height(growth, from) * Math.expm1(growth * (to - from)) / growth;
    }
}
