package dev.tollgate.placement.flow;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Dijkstra's search, from some sites or toward one. It goes only as far as it is asked to, and can go on later. */
final class PathTree {
    static final int END = Frontier.END;

    private final ResourceCosts market;
    private final Effort effort;
    private final int[][] links;
    private final int[] farEnd;
    private final int[] nearEnd;
    private final boolean outward;

    private final Frontier frontier;
    private final double[] distance;
    private final int[] via;
    private final int[] settled;
    /** Links are followed only when the search goes on, which spares looking up their prices. */
    private int expandedCount;

    private @Nullable BitSet allowed;
    private double wholeKbps;
    private long version = -1;

    PathTree(FlowNetwork network, ResourceCosts market, Effort effort, boolean outward) {
        this.market = market;
        this.effort = effort;
        this.outward = outward;
        links = outward ? network.linksFrom : network.linksInto;
        farEnd = outward ? network.to : network.from;
        nearEnd = outward ? network.from : network.to;
        frontier = new Frontier(network.sites);
        distance = frontier.distance;
        via = frontier.via;
        settled = frontier.settled;
    }

    /**
     * Starts again, unless no price has changed since the last start.
     *
     * @param wholeKbps if above 0, a link without room for this much pays the penalty
     */
    void refresh(int[] roots, @Nullable BitSet allowed, double wholeKbps) {
        this.wholeKbps = wholeKbps;
        if (version == market.routeVersion()) {
            return;
        }
        this.allowed = allowed;
        version = market.routeVersion();
        frontier.clear();
        expandedCount = 0;
        for (int root : roots) {
            if (market.isUp(root)) {
                frontier.offer(root, 0, END);
            }
        }
    }

    /** The site of that rank in order of distance, or {@link #END}. Ranks are asked for in order. */
    int nearest(int rank) {
        return rank < frontier.settledCount() || settleNext() ? settled[rank] : END;
    }

    /** Whether the site of that rank may be nearer than the limit. The bill alone often shows that it is not. */
    boolean mayBeWithin(int rank, double limit) {
        if (rank < frontier.settledCount() || frontier.nextDistance() < limit) {
            return true;
        }
        if (expandedCount < frontier.settledCount()) {
            int site = settled[expandedCount];
            for (int link : links[site]) {
                if (!frontier.isSettled(farEnd[link]) && distance[site] + market.leastLinkPrice(link) < limit) {
                    return true;
                }
            }
        }
        return false;
    }

    /** The distance, or infinity if there is no route. Past the limit it may be any lower bound that is not below it. */
    double distanceTo(int site, double limit) {
        while (!frontier.isSettled(site)) {
            int last = frontier.settledCount() - 1;
            if (last >= 0 && distance[settled[last]] >= limit) {
                return distance[settled[last]];
            }
            if (!settleNext()) {
                return Double.POSITIVE_INFINITY;
            }
        }
        return distance[site];
    }

    /** The links between a root and a site that has been reached, in the order in which data crosses them. */
    int[] route(int site) {
        int hops = 0;
        for (int at = site; via[at] != END; at = nearEnd[via[at]]) {
            hops++;
        }
        int[] route = new int[hops];
        for (int at = site, hop = 0; via[at] != END; at = nearEnd[via[at]], hop++) {
            route[outward ? hops - 1 - hop : hop] = via[at];
        }
        return route;
    }

    private boolean settleNext() {
        if (expandedCount < frontier.settledCount()) {
            expand(settled[expandedCount++]);
        }
        return frontier.settleNext() != END;
    }

    private void expand(int site) {
        effort.spend(8L + 2L * links[site].length);
        Scope scope = market.scope();
        for (int link : links[site]) {
            int next = farEnd[link];
            if (!scope.has(next) || !frontier.improves(next, distance[site] + market.leastLinkPrice(link))) {
                continue;
            }
            double price = allowed == null || allowed.get(next) ? market.linkPrice(link) : Double.POSITIVE_INFINITY;
            if (price < Double.POSITIVE_INFINITY) {
                frontier.offer(next, distance[site] + length(link, price), link);
            }
        }
    }

    private double length(int link, double price) {
        double length = price;
        if (wholeKbps > 0) {
            Curve curve = market.curve(link);
            double excess = curve.load + wholeKbps - curve.free;
            if (excess > 0) {
                version = -1;
                length += market.penalty() * excess / wholeKbps;
            }
        }
        return length > 0 ? length : 0;
    }
}
