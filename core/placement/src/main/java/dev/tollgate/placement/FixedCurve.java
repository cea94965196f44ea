package dev.tollgate.placement;

import dev.tollgate.model.Query;

/**
 * One exponential curve for every resource, with a steep second term over the last few percent.
 *
 * @param level what a whole resource costs for one second, at a fill of 80%
 * @param hasThreshold if false, prices only steer, and whatever fits is admitted
 */
public record FixedCurve(double level, double usdWeight, boolean hasThreshold) implements Tariff {
    private static final double GROWTH = 3;
    private static final double USUAL_FILL = 0.8;
    private static final double GROWTH_AT_TOP = 30;

    @Override
    public Costs present(Query query, AvailableCapacity room) {
        return new Area(level * query.durationS(), usdWeight, room, false);
    }

    @Override
    public Costs idle(Query query, AvailableCapacity room) {
        return new Area(level * query.durationS(), usdWeight, room, hasThreshold);
    }

    /** What a whole resource costs for one second at its present fill. */
    public double price(int resource, AvailableCapacity room) {
        long capacity = room.capacity(resource);
        return level * height(capacity == 0 ? 1 : Math.min(1, (double) room.used(resource) / capacity));
    }

    private static double height(double fill) {
        return StrictMath.exp(GROWTH * (fill - USUAL_FILL)) + StrictMath.exp(GROWTH_AT_TOP * (fill - 1));
    }

    private static double areaUpTo(double fill) {
        return StrictMath.exp(GROWTH * (fill - USUAL_FILL)) / GROWTH
                + StrictMath.exp(GROWTH_AT_TOP * (fill - 1)) / GROWTH_AT_TOP;
    }

    private record Area(double scale, double usdWeight, AvailableCapacity room, boolean empty) implements Costs {
        @Override
        public double cost(int resource, double amount) {
            return scale * (areaUpTo(fill(resource, amount)) - areaUpTo(fill(resource, 0)));
        }

        private double fill(int resource, double amount) {
            return ((empty ? 0 : room.used(resource)) + amount) / room.capacity(resource);
        }
    }
}
