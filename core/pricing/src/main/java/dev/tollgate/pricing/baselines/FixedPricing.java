package dev.tollgate.pricing.baselines;

import dev.tollgate.model.Estate;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.placement.AvailableCapacity;
import dev.tollgate.placement.FixedCurve;
import dev.tollgate.placement.Planner;
import dev.tollgate.placement.Policy;
import dev.tollgate.placement.Pricing;
import dev.tollgate.placement.flow.Bill;
import dev.tollgate.placement.flow.FlowPlanner;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Prices that depend on nothing but the room. */
public final class FixedPricing implements Pricing {
    private final Function<Estate, Planner> planners;
    private final @Nullable FixedCurve curve;
    private Estate estate;

    private FixedPricing(Estate estate, Function<Estate, Planner> planners, @Nullable FixedCurve curve) {
        this.estate = estate;
        this.planners = planners;
        this.curve = curve;
    }

    /** Runs each input at one of its copies, or refuses. Joins may move. */
    public static Policy local() {
        return free(now -> FlowPlanner.local(now, Bill.UNWEIGHTED));
    }

    /** Takes the lowest bill that fits. */
    public static Policy cheapest() {
        return free(now -> new FlowPlanner(now, Bill.UNWEIGHTED));
    }

    /** Leaves every choice to the planner, and puts no price on anything. */
    public static Policy free(Function<Estate, Planner> planners) {
        return (estate, cell) -> new FixedPricing(estate, planners, null);
    }

    public static Policy following(FixedCurve curve) {
        return (estate, cell) -> new FixedPricing(estate, now -> new FlowPlanner(now, curve), curve);
    }

    @Override
    public Planner newPlanner() {
        return planners.apply(estate);
    }

    @Override
    public void admitted(Query query, Placement placement, double nowS) {}

    @Override
    public void released(Query query, Placement placement, double nowS) {}

    @Override
    public void advance(AvailableCapacity room, double nowS) {}

    @Override
    public double[] newsFor(int cell) {
        return new double[0];
    }

    @Override
    public void hear(int cell, double[] news, double nowS) {}

    @Override
    public void amend(Estate later) {
        estate = later;
    }

    @Override
    public double price(int resource, AvailableCapacity room) {
        return curve == null ? 0 : curve.price(resource, room);
    }
}
