package dev.tollgate.placement.flow;

import dev.tollgate.placement.AvailableCapacity;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToDoubleFunction;

/**
 * Gives each part of a split input whole millicores. Each site's amount is reserved rounded up, so a query would otherwise
 * take more of its tenant's quota than it asked for. An input that holds a whole resource keeps the shares that {@link
 * WholeUnits} gave it.
 */
final class WholeMillicores {
    private static final double NOISE = 1e-6;

    /** Coarser steps would move more of an input than its price allowed for. */
    private static final long FEWEST_STEPS = 100;

    private WholeMillicores() {}

    /** The parts of one input stand together. They stay as they are where no rounding fits. */
    static List<Flow.Part> of(List<Flow.Part> flow, FlowDemand demand, AvailableCapacity room, FlowTotals tally) {
        return inSteps(Commodity::millicores, flow, demand, room, tally);
    }

    /** Each link's rate is rounded up too. These parts also have whole kbit/s, if the input's two amounts allow that. */
    static List<Flow.Part> withWholeKbps(
            List<Flow.Part> flow, FlowDemand demand, AvailableCapacity room, FlowTotals tally) {
        return inSteps(WholeMillicores::commonSteps, flow, demand, room, tally);
    }

    /** Likewise, however few such steps there are. That can move much of an input, so the result must be priced again. */
    static List<Flow.Part> inCoarseSteps(
            List<Flow.Part> flow, FlowDemand demand, AvailableCapacity room, FlowTotals tally) {
        List<Flow.Part> parts = new ArrayList<>(withWholeKbps(flow, demand, room, tally));
        double[] cut = new double[demand.commodities.length];
        parts.replaceAll(part -> {
            Commodity input = demand.commodities[part.column().input];
            long steps = commonDivisor(input);
            double share = input.steps() == 0 && input.millicores() >= 1 && steps < FEWEST_STEPS
                    ? Math.floor(part.share() * steps + NOISE) / steps
                    : part.share();
            cut[part.column().input] += part.share() - share;
            return new Flow.Part(part.column(), share);
        });
        tally.of(parts);
        for (int input = 0; input < cut.length; input++) {
            long steps = commonDivisor(demand.commodities[input]);
            for (long left = Math.round(cut[input] * steps); left > 0; left--) {
                if (!handBack(1.0 / steps, input, parts, demand, room, tally)) {
                    return flow;
                }
            }
        }
        parts.removeIf(part -> part.share() == 0);
        return parts;
    }

    private static double commonSteps(Commodity input) {
        long steps = commonDivisor(input);
        return steps < FEWEST_STEPS ? input.millicores() : steps;
    }

    private static long commonDivisor(Commodity input) {
        return BigInteger.valueOf(Math.round(input.millicores()))
                .gcd(BigInteger.valueOf(Math.round(input.kbps())))
                .longValue();
    }

    private static List<Flow.Part> inSteps(
            ToDoubleFunction<Commodity> stepsOf,
            List<Flow.Part> flow,
            FlowDemand demand,
            AvailableCapacity room,
            FlowTotals tally) {
        if (flow.size() == demand.commodities.length) {
            return flow;
        }
        List<Flow.Part> parts = new ArrayList<>(flow);
        double[] cut = new double[demand.commodities.length];
        for (int index = 0; index < parts.size(); index++) {
            Flow.Part part = parts.get(index);
            double steps = stepsOf.applyAsDouble(demand.commodities[part.column().input]);
            double whole = Math.floor(part.share() * steps + NOISE);
            if (whole >= 1 && demand.commodities[part.column().input].steps() == 0 && runsAtSeveralSites(flow, part)) {
                cut[part.column().input] += part.share() - whole / steps;
                parts.set(index, new Flow.Part(part.column(), whole / steps));
            }
        }
        tally.of(parts);
        for (int input = 0; input < cut.length; input++) {
            if (!handBack(cut[input], input, parts, demand, room, tally)) {
                return flow;
            }
        }
        return parts;
    }

    private static boolean runsAtSeveralSites(List<Flow.Part> flow, Flow.Part part) {
        return flow.stream()
                .anyMatch(other ->
                        other.column().input == part.column().input && other.column().site != part.column().site);
    }

    /** Gives the share to the first of the input's parts that has room for it. */
    private static boolean handBack(
            double share,
            int input,
            List<Flow.Part> parts,
            FlowDemand demand,
            AvailableCapacity room,
            FlowTotals tally) {
        if (Math.abs(share) * demand.commodities[input].millicores() <= NOISE) {
            return true;
        }
        for (int index = 0; index < parts.size(); index++) {
            Flow.Part part = parts.get(index);
            if (part.column().input == input) {
                tally.add(part.column(), share);
                if (tally.fits(demand, room)) {
                    parts.set(index, new Flow.Part(part.column(), part.share() + share));
                    return true;
                }
                tally.add(part.column(), -share);
            }
        }
        return false;
    }
}
