package dev.tollgate.placement.flow;

import dev.tollgate.placement.AvailableCapacity;
import dev.tollgate.placement.Costs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Turns a flow into one in which no part holds a fraction of a whole resource. An input with 8 GPUs runs in eighths. Each
 * part is rounded down, and the units that are left go one by one to wherever each is cheapest. If that overflows, the
 * search is made again with each such input at one site, and then with each of their {@link SingleUnits} placed by itself.
 */
record WholeUnits(FlowNetwork network, ResourceCosts market, FlowRouter router, AvailableCapacity room, Costs costs) {

    /** Of one step. */
    private static final double NOISE = 1e-7;

    /** @param search finds a flow in any shares, in the same room and at the same costs */
    SolverOutcome of(FlowDemand demand, SolverOutcome relaxed, Function<FlowDemand, SolverOutcome> search) {
        Flow flow = relaxed.fitting();
        if (flow == null) {
            return relaxed;
        }
        Flow rounded = rounded(demand, flow);
        if (rounded.fits() || Arrays.stream(demand.tasks).anyMatch(this::lacksRoom)) {
            return new SolverOutcome(rounded, !rounded.fits());
        }
        FlowDemand together = demand.withStepsTogether();
        Flow other =
                together.wholeTasks > demand.wholeTasks ? search.apply(together).fitting() : null;
        other = other == null ? null : rounded(together, other);
        other = other != null && other.fits() ? other : unitByUnit(demand, search);
        return new SolverOutcome(other != null && other.fits() ? other : rounded, false);
    }

    private @Nullable Flow unitByUnit(FlowDemand demand, Function<FlowDemand, SolverOutcome> search) {
        SingleUnits units = SingleUnits.of(demand);
        Flow found = units == null ? null : search.apply(units.demand()).fitting();
        if (units == null || found == null) {
            return null;
        }
        Flow packed = rounded(units.demand(), found);
        market.open(demand, room, costs, market.penalty());
        router.open(demand);
        List<Flow.Part> parts = new ArrayList<>();
        for (Flow.Part part : packed.parts()) {
            Flow.Part same = units.inFirst(part, demand, network);
            put(same.column(), same.share(), parts);
        }
        return new Flow(parts, packed.sites(), market.totalCost(), market.fits());
    }

    private Flow rounded(FlowDemand demand, Flow flow) {
        List<Flow.Part> parts = new ArrayList<>(flow.parts().size() + 1);
        long[] placed = new long[demand.commodities.length];
        for (Flow.Part part : flow.parts()) {
            long steps = demand.commodities[part.column().input].steps();
            long units = (long) Math.floor(part.share() * steps + NOISE);
            placed[part.column().input] += units;
            if (steps == 0 || units > 0) {
                parts.add(steps == 0 ? part : new Flow.Part(part.column(), (double) units / steps));
            }
        }
        boolean complete = true;
        for (Commodity input : demand.commodities) {
            complete &= placed[input.input()] == input.steps();
        }
        if (complete) {
            return new Flow(parts, flow.sites(), flow.cost(), true);
        }
        // Inputs that can be shared freely step aside for a unit, where it has no other place.
        Flow beside = withTheRest(demand, flow, parts, placed, false);
        return beside.fits() ? beside : withTheRest(demand, flow, parts, placed, true);
    }

    private Flow withTheRest(FlowDemand demand, Flow flow, List<Flow.Part> floored, long[] placed, boolean unitsFirst) {
        market.open(demand, room, costs, market.penalty());
        router.open(demand);
        List<Flow.Part> parts = new ArrayList<>();
        List<Flow.Part> later = new ArrayList<>();
        for (Flow.Part part : floored) {
            if (unitsFirst && demand.commodities[part.column().input].steps() == 0) {
                later.add(part);
            } else {
                put(part.column(), part.share(), parts);
            }
        }
        for (FlowTask task : demand.tasks) {
            for (Commodity input : task.members()) {
                for (long unit = placed[input.input()]; unit < input.steps(); unit++) {
                    put(
                            cheapestFor(demand, task, input, 1.0 / input.steps(), anyOf(flow, input)),
                            1.0 / input.steps(),
                            parts);
                }
            }
        }
        later.forEach(part -> putAround(demand, part, parts));
        return new Flow(parts, flow.sites(), market.totalCost(), market.fits());
    }

    /** As much of the part as still fits stays where it was. */
    private void putAround(FlowDemand demand, Flow.Part part, List<Flow.Part> parts) {
        Column column = part.column();
        double stays = part.share();
        for (int entry = 0; entry < column.resources.length; entry++) {
            Curve curve = market.curve(column.resources[entry]);
            if (column.amounts[entry] > 0 && Curve.overflows(curve.load + stays * column.amounts[entry], curve.free)) {
                stays = Math.max(0, (curve.free - curve.load) / column.amounts[entry]);
            }
        }
        if (stays > 0) {
            put(column, stays, parts);
        }
        if (stays < part.share()) {
            Commodity input = demand.commodities[column.input];
            FlowTask task = Arrays.stream(demand.tasks)
                    .filter(one -> Arrays.stream(one.members()).anyMatch(member -> member.input() == column.input))
                    .findFirst()
                    .orElseThrow();
            put(cheapestFor(demand, task, input, part.share() - stays, column), part.share() - stays, parts);
        }
    }

    /** For that share of the input, beside the present loads. The work of a whole task stays at the site of its old column. */
    private Column cheapestFor(FlowDemand demand, FlowTask task, Commodity input, double share, Column old) {
        BitSet sites = task.sites();
        if (task.whole()) {
            sites = new BitSet();
            sites.set(old.site);
        }
        Commodity piece = input.times(share);
        market.forgetRoutes();
        router.refreshResultTree();
        int site = router.cheapestSite(
                new FlowTask(
                        new Commodity[] {piece}, true, sites, piece.millicores(), piece.outputKbps(), piece.named()),
                true,
                Double.POSITIVE_INFINITY);
        return site == FlowRouter.NOWHERE ? old : router.column(demand, input, site);
    }

    private static Column anyOf(Flow flow, Commodity input) {
        return flow.parts().stream()
                .map(Flow.Part::column)
                .filter(column -> column.input == input.input())
                .findFirst()
                .orElseThrow();
    }

    private void put(Column column, double share, List<Flow.Part> parts) {
        market.load(column, share);
        for (int index = 0; index < parts.size(); index++) {
            Column known = parts.get(index).column();
            if (known.input == column.input && Arrays.equals(known.resources, column.resources)) {
                parts.set(index, new Flow.Part(known, parts.get(index).share() + share));
                return;
            }
        }
        parts.add(new Flow.Part(column, share));
    }

    /** A proof that nothing fits: the sites could not take the input's units even if it were alone and needed no link. */
    private boolean lacksRoom(FlowTask task) {
        Commodity input = task.members()[0];
        double units = 0;
        for (int site = 0; site < network.sites && units < (double) input.steps(); site++) {
            if (task.mayRunAt(site) && market.takesWork(site)) {
                double share = shareThatFits(input.millicores(), network.compute[site]);
                for (int kind = 0; kind < input.named().length; kind++) {
                    share = Math.min(share, shareThatFits(input.named()[kind], network.named[site][kind]));
                }
                units += Math.floor(share * input.steps() + NOISE);
            }
        }
        return units < (double) input.steps();
    }

    private double shareThatFits(double amount, int resource) {
        return amount == 0 ? 1 : Math.min(1, room.free(resource) / amount);
    }
}
