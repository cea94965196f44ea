package dev.tollgate.placement.flow;

import dev.tollgate.placement.Costs;
import java.util.Arrays;

/**
 * One resource's cost as a chain of straight segments, drawn only as far as a search needs them, and the search's load
 * on it. The last segment starts at what is free and has no end. Its slope is a penalty, so every placement has a cost,
 * and one that overflows shows what stands in the way.
 */
final class Curve {
    static final int LOOSE = -1;

    // Segments narrow toward the top, where prices bend most.
    private static final double WIDEST_SHARE = 0.04;
    private static final double NARROWEST_SHARE = 0.002;
    private static final double SHARE_OF_HEADROOM = 0.1;
    /** A large query gains nothing from segments that are tiny beside it. */
    private static final double SHARE_OF_DEMAND = 0.04;

    int resource;
    boolean affectsRoutes;

    double free;
    double load;
    int segment;
    /** The cost of one more unit: the segment's slope, or a dual value while the load is pinned to its end. */
    double price;
    /** Its row in the basis while the load is pinned, or {@link #LOOSE}. */
    int row;
    /** How fast the load changes in the step that is being taken, and the sum of the sizes of that figure's terms. */
    double rate;

    double grossRate;
    boolean loaded;

    private final ResourceCosts market;
    private double capacity;
    private double headroom;
    private double demand;
    private double flatPrice;
    private int drawn;
    private double drawnCost;
    private double[] ends = new double[2];
    private double[] slopes = new double[2];

    Curve(ResourceCosts market) {
        this.market = market;
    }

    /** Makes it another resource's curve, which must then be opened. */
    void assign(int resource, boolean affectsRoutes) {
        this.resource = resource;
        this.affectsRoutes = affectsRoutes;
    }

    /**
     * Starts afresh.
     *
     * @param capacity 0 if only the flat price applies
     * @param demand the most that the query could put on it
     */
    void open(double free, double capacity, double headroom, double demand, double flatPrice) {
        this.free = free;
        this.capacity = capacity;
        this.headroom = headroom;
        this.demand = Math.max(demand, 1);
        this.flatPrice = flatPrice;
        drawn = 0;
        drawnCost = 0;
        unload();
    }

    void unload() {
        load = 0;
        segment = 0;
        row = LOOSE;
        loaded = false;
        price = slope(0);
    }

    double slope(int index) {
        drawThrough(index);
        return slopes[index];
    }

    double end(int index) {
        drawThrough(index);
        return ends[index];
    }

    double costOf(double amount) {
        double cost = 0;
        double start = 0;
        for (int index = 0; start < amount; index++) {
            double end = Math.min(amount, end(index));
            cost += (end - start) * slopes[index];
            start = end;
        }
        return cost;
    }

    /** What a load of the amount costs above the tangent at the present load. It is 0 up to that load. */
    double bend(double amount) {
        return amount <= load ? 0 : Math.max(0, costOf(amount) - costOf(load) - price * (amount - load));
    }

    /** Whether the amount is above what is free by more than rounding errors. */
    static boolean overflows(double amount, double free) {
        return amount > free * (1 + 1e-9);
    }

    private void drawThrough(int index) {
        while (drawn <= index) {
            if (drawn == ends.length) {
                ends = Arrays.copyOf(ends, 4 * drawn);
                slopes = Arrays.copyOf(slopes, 4 * drawn);
            }
            drawNext();
            drawn++;
        }
    }

    private double widthFrom(double start) {
        double width = Math.max(NARROWEST_SHARE * capacity, SHARE_OF_HEADROOM * (headroom - start));
        width = Math.max(Math.min(width, WIDEST_SHARE * capacity), SHARE_OF_DEMAND * Math.min(demand, capacity));
        // A small query then lies within one segment of each curve, and its first guess is already the best.
        return start == 0 ? Math.min(width, demand * 1.001) : width;
    }

    private void drawNext() {
        double start = drawn == 0 ? 0 : ends[drawn - 1];
        double slope = drawn == 0 ? flatPrice : slopes[drawn - 1];
        if (start >= free) {
            ends[drawn] = Double.POSITIVE_INFINITY;
            slopes[drawn] = slope + market.penalty();
        } else if (capacity == 0) {
            ends[drawn] = free;
            slopes[drawn] = slope;
        } else {
            double end = Math.min(free, start + widthFrom(start));
            Costs costs = market.costs();
            double cost = costs.cost(resource, end);
            ends[drawn] = end;
            slopes[drawn] = Math.max(slope, flatPrice + (cost - drawnCost) / (end - start));
            drawnCost = cost;
            market.noteCost(slopes[drawn] * Math.min(demand, capacity));
        }
    }
}
