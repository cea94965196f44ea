package dev.tollgate.analysis.advice;

import dev.tollgate.model.Catalog;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A dataset during a {@link Selection}: the copies that it has been given, and what more would save. */
final class Candidate {
    /** The first fill is weighed as if it had to be paid again so often. */
    private static final double PAYBACK_DAYS = 30;

    /** Less than this is what rounding leaves of a gain that has been had. */
    private static final double LEAST_GAIN = 1e-6;

    /** A new copy, or a longer one. The gain is before its costs, and the gain for each GB after them. */
    record Step(Candidate of, int site, int size, double gain, double gainPerGb) {}

    final Dataset dataset;
    final List<PricedTask> tasks = new ArrayList<>();
    /** By site: of its copy there, or 0. */
    final int[] days;

    Feeds.Routes routes;

    @Nullable
    Step best;

    private final Graph graph;
    /** By site: the days that the catalog's copy has already. */
    private final int[] filled;
    /** By site: of a feed from a site that has all the days. */
    private final double[] fillCosts;
    /** By size and site: what the reads that need just that size would save. Null where there are none. */
    private final double[] @Nullable [] gains;

    Candidate(Dataset dataset, Graph graph, Feeds feeds, Catalog catalog) {
        this.dataset = dataset;
        this.graph = graph;
        days = new int[graph.sites];
        filled = new int[graph.sites];
        gains = new double[dataset.sizes.length][];
        catalog.copiesOf(dataset.name).forEach(copy -> filled[graph.estate.siteIndex(copy.site())] = copy.days());
        routes = feeds.routes(dataset, dataset.entry.sites());
        fillCosts = routes.costs();
    }

    List<String> sitesWith(int needed) {
        List<String> sites = new ArrayList<>(dataset.entry.sites());
        for (int site = 0; site < days.length; site++) {
            if (days[site] >= needed) {
                sites.add(graph.name(site));
            }
        }
        return sites;
    }

    void route(Feeds feeds) {
        routes = feeds.routes(dataset, sitesWith(1));
    }

    void count(int size, float[] saved, int sign) {
        double[] sums = gains[size] == null ? new double[saved.length] : gains[size];
        for (int site = 0; site < sums.length; site++) {
            sums[site] += sign * saved[site];
        }
        gains[size] = sums;
    }

    void findBest(double[] freeGb) {
        best = null;
        double[] gained = new double[days.length];
        for (int size = 0; size < gains.length; size++) {
            double[] sums = gains[size];
            for (int site = 0; sums != null && site < days.length; site++) {
                double gb = (dataset.sizes[size] - days[site]) * dataset.gbPerDay;
                if (dataset.sizes[size] > days[site] && gb <= freeGb[site]) {
                    gained[site] += sums[site];
                    double net = gained[site] - cost(site, dataset.sizes[size]);
                    double perGb = net / Math.max(gb, 1e-9);
                    if (net > LEAST_GAIN && (best == null || perGb > best.gainPerGb())) {
                        best = new Step(this, site, size, gained[site], perGb);
                    }
                }
            }
        }
    }

    /** A site that has a copy has its feed. One that has the table, or no route, can get none. */
    private double cost(int site, int wantedDays) {
        int newDays = Math.max(0, wantedDays - Math.max(days[site], filled[site]));
        double feed = routes.costs()[site];
        return fillCosts[site] * newDays / PAYBACK_DAYS + (days[site] > 0 ? 0 : feed == 0 ? Graph.CLOSED : feed);
    }
}
