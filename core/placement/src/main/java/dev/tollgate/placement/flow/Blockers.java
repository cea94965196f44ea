package dev.tollgate.placement.flow;

import dev.tollgate.model.Decision;
import dev.tollgate.model.Decision.Blocker;
import dev.tollgate.placement.AvailableCapacity;
import dev.tollgate.placement.Costs;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Names the resources of which a change could help a refused query, the worst first. */
final class Blockers {
    /** A resource that adds less than this share of a query's excess cost is not worth waiting for. */
    private static final double NOTABLE_SHARE = 0.05;

    private record Weighed(Blocker blocker, double weight) {}

    private final FlowNetwork network;
    private final FlowTotals tally;

    Blockers(FlowNetwork network, FlowTotals tally) {
        this.network = network;
        this.tally = tally;
    }

    /**
     * What the nearest miss fills or overflows, then what keeps the query from its place on an idle estate, and then the
     * links that are too full to carry the overflow away.
     */
    List<Blocker> full(FlowDemand demand, AvailableCapacity room, @Nullable Flow nearest, @Nullable Flow ideal) {
        return merged(List.of(filled(room, nearest), filled(room, ideal), fullWaysOut(demand, room, nearest)));
    }

    /** What makes the best flow dear, and then what makes the flow for an idle estate dear or impossible. */
    List<Blocker> dear(AvailableCapacity room, Costs present, Costs idle, double excess, Flow best, Flow ideal) {
        double notable = NOTABLE_SHARE * excess;
        return merged(List.of(
                surcharged(room, present, idle, notable, best), surcharged(room, present, idle, notable, ideal)));
    }

    /** The unreachable sites and links that the flow touches, and any other unreachable copies of its inputs. */
    List<Blocker> unreachable(FlowDemand demand, AvailableCapacity room, Flow flow) {
        tally.of(flow.parts());
        List<Weighed> touched = new ArrayList<>();
        for (Flow.Part part : flow.parts()) {
            for (int resource : part.column().resources) {
                if (resource != network.budget) {
                    addIfUnreachable(touched, room, network.compute[network.from[resource]], 2);
                    addIfUnreachable(touched, room, network.compute[network.to[resource]], 2);
                    addIfUnreachable(touched, room, resource, 1);
                }
            }
        }
        List<Weighed> copies = new ArrayList<>();
        for (Commodity commodity : demand.commodities) {
            for (int site : commodity.copies()) {
                addIfUnreachable(copies, room, network.compute[site], 0);
            }
        }
        return touched.isEmpty() ? List.of() : merged(List.of(touched, copies));
    }

    private void addIfUnreachable(List<Weighed> found, AvailableCapacity room, int resource, double weight) {
        if (!room.reachable(resource)) {
            found.add(new Weighed(blocker(resource, tally.whole(resource), 0), weight));
        }
    }

    private List<Weighed> filled(AvailableCapacity room, @Nullable Flow flow) {
        List<Weighed> found = new ArrayList<>();
        for (int resource : tally.of(flow == null ? List.of() : flow.parts()).resources()) {
            long free = room.free(resource);
            if (!Curve.overflows((double) free, tally.amount(resource))) {
                // More of a resource that is exactly full would relieve the one that overflows.
                long needed = Math.max(tally.whole(resource), free + 1);
                found.add(new Weighed(blocker(resource, needed, free), (double) (needed - free) / needed));
            }
        }
        return found;
    }

    private List<Weighed> fullWaysOut(FlowDemand demand, AvailableCapacity room, @Nullable Flow flow) {
        List<Flow.Part> parts = flow == null ? List.of() : flow.parts();
        tally.of(parts);
        List<Weighed> found = new ArrayList<>();
        for (Flow.Part part : parts) {
            Column column = part.column();
            for (int entry = 0; entry < column.reserved; entry++) {
                if (entry > column.routeLinks && !column.isAtSite(entry)) {
                    continue;
                }
                int resource = column.resources[entry];
                double overflowShare = 1 - room.free(resource) / Math.max(1, tally.amount(resource));
                long needed = Math.round(overflowShare * part.share() * demand.commodities[column.input].kbps());
                for (int link : network.linksFrom[network.from[resource]]) {
                    if (needed > room.free(link)) {
                        found.add(new Weighed(blocker(link, needed, room.free(link)), overflowShare));
                    }
                }
            }
        }
        return found;
    }

    private List<Weighed> surcharged(AvailableCapacity room, Costs present, Costs idle, double notable, Flow flow) {
        List<Weighed> found = new ArrayList<>();
        Weighed worst = null;
        for (int resource : tally.of(flow.parts()).resources()) {
            long free = room.free(resource);
            double amount = tally.amount(resource);
            double surcharge = Curve.overflows(amount, (double) free)
                    ? Double.POSITIVE_INFINITY
                    : present.cost(resource, amount) - idle.cost(resource, amount);
            Weighed one = new Weighed(blocker(resource, tally.whole(resource), free), surcharge);
            worst = worst == null || surcharge > worst.weight ? one : worst;
            if (surcharge >= notable) {
                found.add(one);
            }
        }
        if (found.isEmpty() && worst != null) {
            found.add(worst);
        }
        return found;
    }

    private Blocker blocker(int resource, long needed, long free) {
        return new Blocker(network.estate.resource(resource).name(), needed, free);
    }

    private static List<Blocker> merged(List<List<Weighed>> groups) {
        Map<String, Blocker> byName = new LinkedHashMap<>();
        for (List<Weighed> found : groups) {
            found.sort(Comparator.comparingDouble(one -> -one.weight));
            for (Weighed one : found) {
                if (byName.size() < Decision.Rejection.MAX_BLOCKERS) {
                    byName.putIfAbsent(one.blocker.resource(), one.blocker);
                }
            }
        }
        return List.copyOf(byName.values());
    }
}
