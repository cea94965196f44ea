package dev.tollgate.analysis.advice;

import dev.tollgate.model.Estate;
import dev.tollgate.model.Resource;
import dev.tollgate.model.Site;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The sites and the usable links, for shortest paths. A cost is kept under the link's resource index. */
final class Graph {
    /** Stands for no way at all. */
    static final double CLOSED = 1e30;

    final Estate estate;
    final int sites;
    final int[] links;

    private final int[] from;
    private final int[] to;
    private final int[][] leaving;
    private final int[][] arriving;

    Graph(Estate estate) {
        this.estate = estate;
        sites = estate.siteCount();
        from = IntStream.range(0, estate.resourceCount())
                .map(link -> estate.resource(link).from())
                .toArray();
        to = IntStream.range(0, estate.resourceCount())
                .map(link -> estate.resource(link).to())
                .toArray();
        links = IntStream.range(0, estate.resourceCount())
                .filter(link -> estate.resource(link).kind() == Resource.Kind.LINK)
                .filter(link -> estate.resource(link).capacity() > 0 && isOpen(from[link]) && isOpen(to[link]))
                .toArray();
        leaving = bySite(from);
        arriving = bySite(to);
    }

    boolean isOpen(int site) {
        return estate.site(site).state() != Site.State.RETIRED;
    }

    String name(int site) {
        return estate.site(site).name();
    }

    /** Null stands for all sites, in both forms. */
    boolean @Nullable [] mask(@Nullable List<String> names) {
        if (names == null) {
            return null;
        }
        boolean[] mask = new boolean[sites];
        names.stream()
                .mapToInt(estate::siteIndex)
                .filter(site -> site != Estate.NONE)
                .forEach(site -> mask[site] = true);
        return mask;
    }

    /** Costs by site: nothing at these, and closed elsewhere. */
    double[] startingAt(Collection<String> sources) {
        double[] costs = new double[sites];
        Arrays.fill(costs, CLOSED);
        sources.forEach(site -> costs[estate.siteIndex(site)] = 0);
        return costs;
    }

    /** Lowers each site's cost to that of coming from another. Returns the site before each, or -1. */
    int[] spreadForward(double[] costs, double[] linkCosts, boolean @Nullable [] allowed) {
        return spread(costs, linkCosts, allowed, leaving, to);
    }

    /** Lowers each site's cost to that of going on to another. */
    void spreadBackward(double[] costs, double[] linkCosts, boolean @Nullable [] allowed) {
        spread(costs, linkCosts, allowed, arriving, from);
    }

    /** By the bill, and then by the fewest links. Empty if there is none. */
    List<String> cheapestRoute(List<String> sources, String target, @Nullable List<String> allowed) {
        double[] linkCosts = new double[from.length];
        Arrays.stream(links)
                .forEach(link -> linkCosts[link] = 1e-9 + estate.resource(link).usdPerGb());
        double[] costs = startingAt(sources);
        int[] before = spreadForward(costs, linkCosts, mask(allowed));
        return costs[estate.siteIndex(target)] < CLOSED ? route(before, estate.siteIndex(target)) : List.of();
    }

    List<String> route(int[] before, int site) {
        List<String> route = new ArrayList<>();
        for (int at = site; at >= 0; at = before[at]) {
            route.add(0, name(at));
        }
        return route;
    }

    /** Corrects labels from a queue, which beats a heap on graphs as small and shallow as estates. */
    private int[] spread(double[] costs, double[] linkCosts, boolean @Nullable [] allowed, int[][] near, int[] far) {
        int[] before = new int[sites];
        int[] queue = new int[sites];
        boolean[] queued = new boolean[sites];
        int size = 0;
        for (int site = 0; site < sites; site++) {
            before[site] = -1;
            if (allowed != null && !allowed[site]) {
                costs[site] = CLOSED;
            } else if (costs[site] < CLOSED) {
                queued[site] = true;
                queue[size++] = site;
            }
        }
        for (int head = 0; size > 0; head = (head + 1) % sites, size--) {
            int site = queue[head];
            queued[site] = false;
            for (int link : near[site]) {
                int next = far[link];
                double cost = costs[site] + linkCosts[link];
                if (cost < costs[next] && (allowed == null || allowed[next])) {
                    costs[next] = cost;
                    before[next] = site;
                    if (!queued[next]) {
                        queued[next] = true;
                        queue[(head + size++) % sites] = next;
                    }
                }
            }
        }
        return before;
    }

    private int[][] bySite(int[] end) {
        return IntStream.range(0, sites)
                .mapToObj(site ->
                        Arrays.stream(links).filter(link -> end[link] == site).toArray())
                .toArray(int[][]::new);
    }
}
