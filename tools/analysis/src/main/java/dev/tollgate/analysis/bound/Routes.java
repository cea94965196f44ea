package dev.tollgate.analysis.bound;

import dev.tollgate.analysis.bound.Slots.Span;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Resource;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The cheapest routes between one site and all others, in each slot. A transfer may change its route from slot to slot.
 * That can only favor hindsight, and it lets all queries share one search.
 */
final class Routes {
    /** Routes that start at {@code root}, or else end there, and pass only {@code allowedSites} (null for all). */
    record Key(int root, boolean fromRoot, @Nullable List<String> allowedSites) {}

    private final int root;
    private final int sites;
    /** By site: the links that lead on from it, away from the root, and the sites at their other ends. */
    private final int[][] links;

    private final int[][] neighbors;
    private final int[] siteNearerRoot;
    /** By slot and site: the first link on the way back to the root. */
    private final int[][] linkTowardRoot;

    private final int[] unreachable;
    private final Meter meter;

    Routes(Estate estate, Key key, int slots) {
        root = key.root();
        sites = estate.siteCount();
        links = new int[sites][0];
        neighbors = new int[sites][0];
        siteNearerRoot = new int[estate.resourceCount()];
        boolean[] allowed = Sites.mask(estate, key.allowedSites());
        for (int index = 0; index < estate.resourceCount(); index++) {
            Resource link = estate.resource(index);
            if (link.kind() == Resource.Kind.LINK
                    && link.capacity() > 0
                    && allowed[link.from()]
                    && allowed[link.to()]) {
                join(key.fromRoot() ? link.from() : link.to(), key.fromRoot() ? link.to() : link.from(), index);
            }
        }
        linkTowardRoot = new int[slots][sites];
        meter = new Meter(slots, sites);
        double[] distances = new double[sites];
        search(new double[estate.resourceCount()], distances, new int[sites]);
        unreachable = IntStream.range(0, sites)
                .filter(site -> !allowed[root] || Double.isInfinite(distances[site]))
                .toArray();
    }

    /** Prices are by slot and resource, for one kbit/s. */
    void price(double[][] prices) {
        double[] distances = new double[sites];
        for (int slot = 0; slot < prices.length; slot++) {
            search(prices[slot], distances, linkTowardRoot[slot]);
            for (int site : unreachable) {
                distances[site] = 0;
            }
            meter.setPrices(slot, distances);
        }
    }

    /** What one kbit/s costs between the root and each site: infinite where there is no route. */
    void read(Span span, double[] costs) {
        meter.read(span, costs);
        for (int site : unreachable) {
            costs[site] = Double.POSITIVE_INFINITY;
        }
    }

    Meter meter() {
        return meter;
    }

    /** Adds the slot's demand to the links that carry it. */
    void load(int slot, double[] loads) {
        double[] demand = meter.demand(slot);
        for (int end = 0; end < sites; end++) {
            for (int site = end; demand[end] > 0 && site != root; ) {
                int link = linkTowardRoot[slot][site];
                loads[link] += demand[end];
                site = siteNearerRoot[link];
            }
        }
    }

    private void join(int near, int far, int link) {
        int count = links[near].length;
        links[near] = Arrays.copyOf(links[near], count + 1);
        neighbors[near] = Arrays.copyOf(neighbors[near], count + 1);
        links[near][count] = link;
        neighbors[near][count] = far;
        siteNearerRoot[link] = near;
    }

    /** Bellman-Ford with a queue, which prefers few hops among routes of one price. */
    private void search(double[] prices, double[] distances, int[] reachedBy) {
        Arrays.fill(distances, Double.POSITIVE_INFINITY);
        distances[root] = 0;
        int[] ring = new int[sites + 1];
        boolean[] queued = new boolean[sites];
        ring[0] = root;
        for (int head = 0, tail = 1; head != tail; head = head == sites ? 0 : head + 1) {
            int near = ring[head];
            queued[near] = false;
            for (int i = 0; i < links[near].length; i++) {
                int far = neighbors[near][i];
                double distance = distances[near] + prices[links[near][i]];
                if (distance < distances[far]) {
                    distances[far] = distance;
                    reachedBy[far] = links[near][i];
                    if (!queued[far]) {
                        queued[far] = true;
                        ring[tail] = far;
                        tail = tail == sites ? 0 : tail + 1;
                    }
                }
            }
        }
    }
}
