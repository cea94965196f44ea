package dev.tollgate.placement.flow;

import dev.tollgate.placement.AvailableCapacity;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * Gives whole kbit/s to each of the routes by which an input reaches one site, and its output leaves it. Each link's rate is
 * reserved rounded up, so a query would otherwise take more of its tenant's bandwidth quota than it needs. No cores move.
 */
record WholeRates(FlowNetwork network, FlowDemand demand, AvailableCapacity room, FlowTotals tally) {
    private static final double NOISE_KBPS = 1e-6;
    private static final double NOISE_SHARE = 1e-15;

    private record Route(int[] links, double share) {}

    List<Flow.Part> of(List<Flow.Part> flow) {
        Map<List<Integer>, List<Flow.Part>> byInputAndSite = new LinkedHashMap<>();
        flow.forEach(part -> byInputAndSite
                .computeIfAbsent(List.of(part.column().input, part.column().site), key -> new ArrayList<>())
                .add(part));
        tally.of(flow);
        List<Flow.Part> whole = new ArrayList<>();
        byInputAndSite
                .values()
                .forEach(parts -> whole.addAll(
                        parts.size() == 1 || demand.commodities[parts.get(0).column().input].steps() > 0
                                ? parts
                                : atOneSite(parts)));
        return tally.of(whole).fits(demand, room) ? whole : flow;
    }

    private List<Flow.Part> atOneSite(List<Flow.Part> parts) {
        int site = parts.get(0).column().site;
        Commodity input = demand.commodities[parts.get(0).column().input];
        List<Route> inward = rounded(parts, input.kbps(), column -> Arrays.copyOf(column.resources, column.routeLinks));
        List<Route> outward = rounded(
                parts,
                input.outputKbps(),
                column -> Arrays.copyOfRange(
                        column.resources, column.routeLinks + 1, column.routeLinks + 1 + column.resultLinks));
        double[] unpaired = outward.stream().mapToDouble(Route::share).toArray();
        List<Flow.Part> paired = new ArrayList<>();
        for (Route in : inward) {
            double left = in.share;
            for (int out = 0; out < unpaired.length; out++) {
                double share = Math.min(left, unpaired[out]);
                if (share > NOISE_SHARE) {
                    paired.add(new Flow.Part(
                            new Column(network, demand, input, site, in.links, outward.get(out).links), share));
                    left -= share;
                    unpaired[out] -= share;
                }
            }
        }
        return paired;
    }

    /** Each route is rounded down, and the rest goes to the shortest that have room. */
    private List<Route> rounded(List<Flow.Part> parts, double kbps, Function<Column, int[]> linksOf) {
        Map<int[], Double> shares = new TreeMap<>(
                Comparator.<int[]>comparingInt(links -> links.length).thenComparing(Arrays::compare));
        parts.forEach(part -> shares.merge(linksOf.apply(part.column()), part.share(), Double::sum));
        List<Route> routes = new ArrayList<>();
        shares.forEach((links, share) -> routes.add(new Route(links, share)));
        if (routes.size() == 1 || kbps == 0) {
            return routes;
        }
        double rest = 0;
        for (int index = 0; index < routes.size(); index++) {
            Route route = routes.get(index);
            double whole = Math.floor(route.share * kbps + NOISE_KBPS) / kbps;
            rest += route.share - whole;
            routes.set(index, resized(route, whole, kbps));
        }
        for (int index = 0; index < routes.size() && rest != 0; index++) {
            Route route = routes.get(index);
            double freeKbps = freeKbps(route);
            boolean takesAll = index == routes.size() - 1 || rest * kbps <= freeKbps + NOISE_KBPS;
            double more = takesAll ? rest : Math.max(0, Math.floor(freeKbps + NOISE_KBPS)) / kbps;
            rest -= more;
            routes.set(index, resized(route, route.share + more, kbps));
        }
        return routes;
    }

    private double freeKbps(Route route) {
        return Arrays.stream(route.links)
                .mapToDouble(link -> room.free(link) - tally.amount(link))
                .min()
                .orElse(Double.POSITIVE_INFINITY);
    }

    private Route resized(Route route, double share, double kbps) {
        for (int link : route.links) {
            tally.add(link, (share - route.share) * kbps);
        }
        return new Route(route.links, share);
    }
}
