package dev.tollgate.placement.flow;

import dev.tollgate.placement.AvailableCapacity;
import dev.tollgate.placement.Costs;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Keeps a flow within what is left of its tenant's budgets and bandwidth quota, if the cheapest one is not. */
final class TenantRoom {
    /** A toll on bandwidth starts at a part of the flow's cost, and grows by this factor until the quota holds. */
    private static final double TOLL_GROWTH = 8;

    private static final int TOLLS = 6;

    /** A flow, and the demand with the cap on its bill under which it was found. */
    record Kept(FlowDemand demand, Flow flow) {}

    private final FlowNetwork network;
    private final LeastTransfers least;
    private final Solver solver;
    private final FlowTotals tally;

    TenantRoom(SharedRoutes routes, Solver solver, FlowTotals tally) {
        network = routes.network;
        least = routes.leastTransfers;
        this.solver = solver;
        this.tally = tally;
    }

    boolean holds(FlowDemand demand, List<Flow.Part> parts, AvailableCapacity room) {
        tally.of(parts);
        return tally.microUsd() <= room.microUsdLeft() && tally.kbps() <= kbpsLeft(demand, room);
    }

    private boolean cannotHold(FlowDemand demand, AvailableCapacity room) {
        return (room.kbpsLeft() < Long.MAX_VALUE && least.kbps(demand) > kbpsLeft(demand, room))
                || (room.microUsdLeft() < Long.MAX_VALUE && 1e6 * least.usd(demand) > (double) room.microUsdLeft());
    }

    /** A quota counts the query at full speed, and the flow is at its floor. */
    private static double kbpsLeft(FlowDemand demand, AvailableCapacity room) {
        return demand.speed * room.kbpsLeft();
    }

    /** The flow stays as it is if no other keeps to the limits, so that the caller sees which one it exceeds. */
    Kept keep(FlowDemand demand, Flow cheapest, Scope scope, AvailableCapacity room, Costs costs) {
        if (holds(demand, cheapest.parts(), room) || cannotHold(demand, room)) {
            return new Kept(demand, cheapest);
        }
        FlowDemand capped = room.microUsdLeft() == Long.MAX_VALUE ? demand : demand.cappedAt(room.microUsdLeft() / 1e6);
        Flow flow = tally.microUsd() <= room.microUsdLeft() ? cheapest : fitting(capped, scope, room, costs);
        if (flow != null && tally.of(flow.parts()).kbps() > kbpsLeft(demand, room)) {
            flow = tolled(capped, scope, room, costs, (1 + tally.cost(costs)) / tally.kbps());
        }
        return flow != null && holds(demand, flow.parts(), room) ? new Kept(capped, flow) : new Kept(demand, cheapest);
    }

    /** The highest toll goes first, since it shows whether any will do. */
    private @Nullable Flow tolled(
            FlowDemand demand, Scope scope, AvailableCapacity room, Costs costs, double costPerKbps) {
        Flow found = null;
        for (int step = TOLLS - 2; step >= -1; step--) {
            Flow flow = fitting(
                    demand, scope, room, new Toll(network, costs, costPerKbps * StrictMath.pow(TOLL_GROWTH, step)));
            if (flow == null || !holds(demand, flow.parts(), room)) {
                break;
            }
            found = new Flow(flow.parts(), flow.sites(), tally.cost(costs), true);
        }
        return found;
    }

    private @Nullable Flow fitting(FlowDemand demand, Scope scope, AvailableCapacity room, Costs costs) {
        Flow flow = solver.solveWithin(scope, demand, room, costs).fitting();
        return flow != null && tally.of(flow.parts()).fits(demand, room) ? flow : null;
    }

    private record Toll(FlowNetwork network, Costs costs, double perKbps) implements Costs {
        @Override
        public double cost(int resource, double amount) {
            return costs.cost(resource, amount) + (network.isLink(resource) ? perKbps * amount : 0);
        }

        @Override
        public double usdWeight() {
            return costs.usdWeight();
        }
    }
}
