package dev.tollgate.placement.flow;

import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Dijkstra's search, from some sites or toward one. It goes only as far as it is asked to, and can go on later. */
final class PathTree {
    static final int END = -1;
    private static final int UNSEEN = -1;
    private static final int SETTLED = -2;

    private final ResourceCosts market;
    private final Effort effort;
    private final int[][] links;
    private final int[] farEnd;
    private final int[] nearEnd;
    private final boolean outward;

    private final double[] distance;
    private final int[] via;
    /** A site's place in the heap, or one of the two marks. */
    private final int[] place;

    private final int[] heap;
    private final int[] settled;
    private int heapSize;
    private int settledCount;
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
        distance = new double[network.sites];
        via = new int[network.sites];
        place = new int[network.sites];
        heap = new int[network.sites];
        settled = new int[network.sites];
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
        Arrays.fill(place, UNSEEN);
        heapSize = 0;
        settledCount = 0;
        expandedCount = 0;
        for (int root : roots) {
            if (market.isUp(root)) {
                offer(root, 0, END);
            }
        }
    }

    /** The site of that rank in order of distance, or {@link #END}. Ranks are asked for in order. */
    int nearest(int rank) {
        return rank < settledCount || settleNext() ? settled[rank] : END;
    }

    /** Whether the site of that rank may be nearer than the limit. The bill alone often shows that it is not. */
    boolean mayBeWithin(int rank, double limit) {
        if (rank < settledCount || (heapSize > 0 && distance[heap[0]] < limit)) {
            return true;
        }
        if (expandedCount < settledCount) {
            int site = settled[expandedCount];
            for (int link : links[site]) {
                if (place[farEnd[link]] != SETTLED && distance[site] + market.leastLinkPrice(link) < limit) {
                    return true;
                }
            }
        }
        return false;
    }

    /** The distance, or infinity if there is no route. Past the limit it may be any lower bound that is not below it. */
    double distanceTo(int site, double limit) {
        while (place[site] != SETTLED) {
            if (settledCount > 0 && distance[settled[settledCount - 1]] >= limit) {
                return distance[settled[settledCount - 1]];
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
        if (expandedCount < settledCount) {
            expand(settled[expandedCount++]);
        }
        if (heapSize == 0) {
            return false;
        }
        int site = heap[0];
        if (--heapSize > 0) {
            sink(heap[heapSize]);
        }
        place[site] = SETTLED;
        settled[settledCount++] = site;
        return true;
    }

    private void expand(int site) {
        effort.spend(8L + 2L * links[site].length);
        for (int link : links[site]) {
            int next = farEnd[link];
            if (place[next] == SETTLED
                    || (place[next] != UNSEEN && distance[next] <= distance[site] + market.leastLinkPrice(link))) {
                continue;
            }
            if ((allowed == null || allowed.get(next)) && market.isReachable(link) && market.isUp(next)) {
                offer(next, distance[site] + length(link), link);
            }
        }
    }

    private double length(int link) {
        double length = market.linkPrice(link);
        if (wholeKbps > 0) {
            Curve curve = market.curve(link);
            double excess = curve.load + wholeKbps - curve.free;
            if (excess > 0) {
                version = -1;
                length += market.penalty() * excess / wholeKbps;
            }
        }
        return Math.max(0, length);
    }

    private void offer(int site, double length, int link) {
        if (place[site] != UNSEEN && distance[site] <= length) {
            return;
        }
        distance[site] = length;
        via[site] = link;
        int at = place[site] == UNSEEN ? heapSize++ : place[site];
        while (at > 0 && distance[heap[(at - 1) / 2]] > length) {
            put(heap[(at - 1) / 2], at);
            at = (at - 1) / 2;
        }
        put(site, at);
    }

    private void sink(int site) {
        int at = 0;
        for (int child = 1; child < heapSize; child = 2 * at + 1) {
            if (child + 1 < heapSize && distance[heap[child + 1]] < distance[heap[child]]) {
                child++;
            }
            if (distance[heap[child]] >= distance[site]) {
                break;
            }
            put(heap[child], at);
            at = child;
        }
        put(site, at);
    }

    private void put(int site, int at) {
        heap[at] = site;
        place[site] = at;
    }
}
