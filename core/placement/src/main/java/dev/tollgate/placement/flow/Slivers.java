package dev.tollgate.placement.flow;

import dev.tollgate.placement.AvailableCapacity;
import dev.tollgate.placement.Costs;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Takes out of a flow the parts that are not worth starting. One stays only if the flow would not fit otherwise. */
final class Slivers {
    /** A part is a sliver if it is under both of these. */
    private static final double LEAST_SHARE = 0.02;

    private static final double LEAST_MILLICORES = 32_000;
    /** A larger part goes too, if it saves less than this share of its input's even part of the cost. */
    private static final double LEAST_SAVING = 0.005;

    private static final Comparator<Flow.Part> BY_INPUT_THEN_SMALLEST =
            Comparator.<Flow.Part>comparingInt(part -> part.column().input).thenComparingDouble(Flow.Part::share);

    private final FlowDemand demand;
    private final AvailableCapacity room;
    private final Costs costs;
    private final FlowTotals tally;
    private final double leastSaving;

    private Slivers(FlowDemand demand, AvailableCapacity room, Costs costs, FlowTotals tally, double cost) {
        this.demand = demand;
        this.room = room;
        this.costs = costs;
        this.tally = tally;
        leastSaving = LEAST_SAVING * cost / demand.commodities.length;
    }

    static List<Flow.Part> without(
            Flow flow, FlowDemand demand, AvailableCapacity room, Costs costs, FlowTotals tally) {
        if (flow.parts().size() == demand.commodities.length) {
            return flow.parts();
        }
        Slivers slivers = new Slivers(demand, room, costs, tally.of(flow.parts()), flow.cost());
        List<Flow.Part> sorted = new ArrayList<>(flow.parts());
        sorted.sort(BY_INPUT_THEN_SMALLEST);
        List<Flow.Part> kept = new ArrayList<>(sorted.size());
        for (int start = 0, end = 1; end <= sorted.size(); end++) {
            if (end == sorted.size()
                    || sorted.get(end).column().input != sorted.get(start).column().input) {
                kept.addAll(slivers.tidy(new ArrayList<>(sorted.subList(start, end))));
                start = end;
            }
        }
        return tally.of(kept).fits(demand, room) ? kept : flow.parts();
    }

    /** The parts are those of one input, the smallest first. */
    private List<Flow.Part> tidy(List<Flow.Part> parts) {
        for (int index = 0; index < parts.size() && parts.size() > 1; ) {
            double lacking = leastShare(parts.get(index)) - parts.get(index).share();
            if (merge(parts, index, lacking > 0 ? Double.MAX_VALUE : leastSaving)) {
                parts.remove(index);
                continue;
            }
            if (lacking > 0) {
                grow(parts, index, lacking);
            }
            index++;
        }
        return parts;
    }

    private double leastShare(Flow.Part part) {
        Commodity input = demand.commodities[part.column().input];
        // A part of whole units can only be merged.
        return input.steps() > 0 ? 0 : Math.min(LEAST_SHARE, LEAST_MILLICORES / input.millicores());
    }

    /** Gives the whole of a part to the one that takes it most cheaply, if that costs no more than the limit. */
    private boolean merge(List<Flow.Part> parts, int from, double limit) {
        double share = parts.get(from).share();
        int best = from;
        for (int to = 0; to < parts.size(); to++) {
            double cost = to == from ? Double.POSITIVE_INFINITY : costOfMove(parts.get(from), parts.get(to), share);
            if (cost <= limit) {
                limit = cost;
                best = to;
            }
        }
        if (best != from) {
            move(parts, from, best, share);
        }
        return best != from;
    }

    private void grow(List<Flow.Part> parts, int to, double lacking) {
        for (int from = parts.size() - 1; from > to; from--) {
            Flow.Part giver = parts.get(from);
            if (giver.share() - lacking >= leastShare(giver)
                    && costOfMove(giver, parts.get(to), lacking) < Double.POSITIVE_INFINITY) {
                move(parts, from, to, lacking);
                return;
            }
        }
    }

    /** Infinite if the move does not fit. */
    private double costOfMove(Flow.Part from, Flow.Part to, double share) {
        double cost = tally.addAndPrice(from.column(), -share, costs, room)
                + tally.addAndPrice(to.column(), share, costs, room);
        boolean affordable = tally.isWithinBudget(demand);
        tally.add(to.column(), -share);
        tally.add(from.column(), share);
        return affordable ? cost : Double.POSITIVE_INFINITY;
    }

    private void move(List<Flow.Part> parts, int from, int to, double share) {
        resize(parts, from, -share);
        resize(parts, to, share);
    }

    private void resize(List<Flow.Part> parts, int index, double change) {
        Flow.Part part = parts.get(index);
        tally.add(part.column(), change);
        parts.set(index, new Flow.Part(part.column(), part.share() + change));
    }
}
