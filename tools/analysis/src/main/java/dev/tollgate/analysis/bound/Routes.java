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
    private final int[] siteFartherOut;
    /** By slot: the links of its routes, each after the one that leads to it from the root. */
    private final int[][] trees;

    private final int[] unreachable;
    private final Meter meter;

    // The working memory of a search.
    private final double[] distances;
    private final int[] reachedBy;
    private final int[] ring;
    private final boolean[] marked;

    Routes(Estate estate, Key key, int slots) {
        root = key.root();
        sites = estate.siteCount();
        links = new int[sites][0];
        neighbors = new int[sites][0];
        siteNearerRoot = new int[estate.resourceCount()];
        siteFartherOut = new int[estate.resourceCount()];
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
        meter = new Meter(slots, sites);
        distances = new double[sites];
        reachedBy = new int[sites];
        ring = new int[sites + 1];
        marked = new boolean[sites];
        search(new double[estate.resourceCount()]);
        unreachable = IntStream.range(0, sites)
                .filter(site -> !allowed[root] || Double.isInfinite(distances[site]))
                .toArray();
        trees = new int[slots][Math.max(0, sites - 1 - unreachable.length)];
    }

    /** Prices are by slot and resource, for one kbit/s. */
    void price(double[][] prices) {
        double[] costs = new double[sites];
        for (int slot = 0; slot < prices.length; slot++) {
            search(prices[slot]);
            listLinks(trees[slot]);
            for (int link : trees[slot]) {
                costs[siteFartherOut[link]] = costs[siteNearerRoot[link]] + prices[slot][link];
            }
            meter.setPrices(slot, costs);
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

    /** Adds the demand to the links that carry it, by slot. */
    void load(double[][] loads) {
        double[] demand = new double[sites];
        double[] through = new double[sites];
        for (int slot = 0; slot < trees.length; slot++) {
            meter.stepDemand(slot, demand);
            System.arraycopy(demand, 0, through, 0, sites);
            for (int index = trees[slot].length - 1; index >= 0; index--) {
                int link = trees[slot][index];
                loads[slot][link] += through[siteFartherOut[link]];
                through[siteNearerRoot[link]] += through[siteFartherOut[link]];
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
        siteFartherOut[link] = far;
    }

    /** Lists the links that the last search chose, each after the one that leads to it. */
    private void listLinks(int[] tree) {
        int listed = 0;
        for (int end = 0; end < sites; end++) {
            int depth = 0;
            for (int site = end; site != root && !marked[site] && Double.isFinite(distances[site]); ) {
                marked[site] = true;
                ring[depth++] = reachedBy[site];
                site = siteNearerRoot[reachedBy[site]];
            }
            while (depth > 0) {
                tree[listed++] = ring[--depth];
            }
        }
        Arrays.fill(marked, false);
    }

    /** Bellman-Ford with a queue, which prefers few hops among routes of one price. */
    private void search(double[] prices) {
        Arrays.fill(distances, Double.POSITIVE_INFINITY);
        distances[root] = 0;
        ring[0] = root;
        for (int head = 0, tail = 1; head != tail; head = head == sites ? 0 : head + 1) {
            int near = ring[head];
            marked[near] = false;
            for (int i = 0; i < links[near].length; i++) {
                int far = neighbors[near][i];
                double distance = distances[near] + prices[links[near][i]];
                if (distance < distances[far]) {
                    distances[far] = distance;
                    reachedBy[far] = links[near][i];
                    if (!marked[far]) {
                        marked[far] = true;
                        ring[tail] = far;
                        tail = tail == sites ? 0 : tail + 1;
                    }
                }
            }
        }
    }
}
