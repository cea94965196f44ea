package dev.tollgate.placement.flow;

import static dev.tollgate.placement.flow.BillTree.END;
import static java.lang.Double.POSITIVE_INFINITY;

import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The cheapest routes from some sites, or toward one, with distances in the price of one kbit/s. The route with the lowest
 * bill serves if its links add next to nothing to that. Otherwise Dijkstra's search goes as far as it must, and can go on later.
 */
final class PathTree {
    private static final int UNSEEN = -1;
    private static final int SETTLED = -2;
    private static final int[] NO_LINKS = {};

    private final FlowNetwork network;
    private final ResourceCosts market;
    private final Effort effort;
    private final int[][] links;
    private final int[] farEnd;
    private final int[] nearEnd;
    private final boolean outward;

    private int[] roots = {};
    /** By root. */
    private BillTree[] bills = {};

    private @Nullable BitSet allowed;
    private double wholeKbps;
    private long version;
    private boolean avoidedALink;

    private final double[] distance;
    private final int[] via;
    /** A site's place in the heap, or one of the two marks. */
    private final int[] place;

    private final int[] heap;
    private int heapSize;
    private boolean searching;
    /** No site that is not settled is nearer. */
    private double radius;
    /** The last site to be settled. Its links are followed only when the search goes on, which spares pricing them. */
    private int unexpanded;

    PathTree(FlowNetwork network, ResourceCosts market, Effort effort, boolean outward) {
        this.network = network;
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
    }

    /** @param allowed the sites that a route may visit, or null for all */
    void open(int[] roots, @Nullable BitSet allowed) {
        this.roots = roots;
        this.allowed = allowed;
        if (bills.length < roots.length) {
            bills = new BillTree[roots.length];
        }
        for (int root = 0; root < roots.length; root++) {
            bills[root] = network.bills(roots[root], outward);
        }
        wholeKbps = 0;
        forget();
    }

    /**
     * Starts again, unless no price has changed since the last start.
     *
     * @param wholeKbps if above 0, a link without room for this much pays the penalty
     */
    void refresh(double wholeKbps) {
        this.wholeKbps = wholeKbps;
        if (version != market.routeVersion() || avoidedALink) {
            forget();
        }
    }

    /** Whether a link that has some room was charged the penalty, since it has too little for the whole. */
    boolean avoidedALink() {
        return avoidedALink;
    }

    int rootCount() {
        return roots.length;
    }

    BillTree bills(int root) {
        return bills[root];
    }

    /** Those of the root that has the lowest bill to the site. There must be a root. */
    BillTree billsFor(int site) {
        BillTree lowest = bills[0];
        for (int root = 1; root < roots.length; root++) {
            lowest = bills[root].usdPerGb[site] < lowest.usdPerGb[site] ? bills[root] : lowest;
        }
        return lowest;
    }

    /** What so many kbit/s cost at least, which is known without looking up a price. It is infinite if there is no route. */
    double leastPrice(int site, double kbps) {
        if (isSettled(site)) {
            return kbps * distance[site];
        }
        double usdPerGb = roots.length == 0 ? POSITIVE_INFINITY : billsFor(site).usdPerGb[site];
        if (usdPerGb == POSITIVE_INFINITY || radius == POSITIVE_INFINITY) {
            return POSITIVE_INFINITY;
        }
        double bill = market.billOf(usdPerGb);
        return kbps * (bill > radius ? bill : radius);
    }

    /**
     * What so many kbit/s cost, or infinity if there is no route. Under the limit, the {@link #route} is then known. Past
     * it, this may be any lower bound that is not below it. The site's {@link #leastPrice} must be finite.
     */
    double price(int site, double kbps, double limit) {
        if (!isSettled(site)) {
            double price = priceAtLowestBill(site, kbps);
            if (price < POSITIVE_INFINITY) {
                return price;
            }
            do {
                if (kbps * radius >= limit) {
                    return kbps * radius;
                }
                if (!settleNext()) {
                    return POSITIVE_INFINITY;
                }
            } while (place[site] != SETTLED);
        }
        return kbps * distance[site];
    }

    /** The links between a root and a site that has been priced, in the order in which data crosses them. */
    int[] route(int site) {
        int[] way = isSettled(site) ? via : billsFor(site).via;
        int hops = 0;
        for (int at = site; way[at] != END; at = nearEnd[way[at]]) {
            hops++;
        }
        int[] route = hops == 0 ? NO_LINKS : new int[hops];
        for (int at = site, hop = 0; hop < hops; at = nearEnd[way[at]], hop++) {
            route[outward ? hops - 1 - hop : hop] = way[at];
        }
        return route;
    }

    private void forget() {
        version = market.routeVersion();
        avoidedALink = false;
        searching = false;
        radius = 0;
    }

    private boolean isSettled(int site) {
        return searching && place[site] == SETTLED;
    }

    /** Infinite if that route is closed, or so dear that another may be noticeably cheaper. */
    private double priceAtLowestBill(int site, double kbps) {
        int[] way = billsFor(site).via;
        double length = 0;
        double surcharge = 0;
        for (int at = site; way[at] != END; at = nearEnd[way[at]]) {
            effort.spend(2);
            Curve link = market.curve(way[at]);
            if (!link.reachable || (allowed != null && !allowed.get(at))) {
                return POSITIVE_INFINITY;
            }
            double step = length(link);
            length += step;
            surcharge += step - link.flatPrice;
            if (kbps * surcharge > market.negligible()) {
                return POSITIVE_INFINITY;
            }
        }
        return market.isUp(site) ? kbps * length : POSITIVE_INFINITY;
    }

    private boolean settleNext() {
        if (searching) {
            expand(unexpanded);
        } else {
            startSearch();
        }
        if (heapSize == 0) {
            radius = POSITIVE_INFINITY;
            return false;
        }
        unexpanded = heap[0];
        if (--heapSize > 0) {
            sink(heap[heapSize]);
        }
        place[unexpanded] = SETTLED;
        radius = distance[unexpanded];
        return true;
    }

    private void startSearch() {
        searching = true;
        Arrays.fill(place, UNSEEN);
        Arrays.fill(distance, POSITIVE_INFINITY);
        heapSize = 0;
        for (int root : roots) {
            if (market.isUp(root)) {
                offer(root, 0, END);
            }
        }
    }

    private void expand(int site) {
        effort.spend(8L + 2L * links[site].length);
        double here = distance[site];
        for (int index : links[site]) {
            int next = farEnd[index];
            // This also passes over the sites that are settled.
            if (here + market.billOf(network.usdPerGb[index]) < distance[next]) {
                Curve link = market.curve(index);
                if (link.reachable && (allowed == null || allowed.get(next))) {
                    double length = here + length(link);
                    if (length < distance[next]) {
                        offer(next, length, index);
                    }
                }
            }
        }
    }

    private double length(Curve link) {
        double length = market.linkPrice(link);
        double excess = link.load + wholeKbps - link.free;
        if (excess > 0 && wholeKbps > 0 && link.free > 0) {
            avoidedALink = true;
            length += market.penalty() * excess / wholeKbps;
        }
        return length > 0 ? length : 0;
    }

    private void offer(int site, double length, int link) {
        distance[site] = length;
        via[site] = link;
        int at = place[site] == UNSEEN ? heapSize++ : place[site];
        while (at > 0 && distance[heap[(at - 1) >> 1]] > length) {
            put(heap[(at - 1) >> 1], at);
            at = (at - 1) >> 1;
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
