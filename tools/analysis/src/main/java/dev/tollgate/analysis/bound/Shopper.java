package dev.tollgate.analysis.bound;

import dev.tollgate.analysis.bound.Slots.Span;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Finds a bid's cheapest start and placement at the present prices, whatever the others do. One thread uses it. */
final class Shopper {
    /** The choices are, for each work in turn, its site and then the routes of each of its reads. */
    record Purchase(double cost, Span span, int[] choices) {}

    private final Slots slots;
    private final Meter compute;
    private final Routes[] routes;
    private final double[] computeCosts;
    private final double[] resultCosts;
    private final double[] copyCosts;
    private final double[] totals;
    /** By read and site. */
    private double[][] readCosts = new double[0][];

    private int[][] readRoutes = new int[0][];

    Shopper(Slots slots, Meter compute, Routes[] routes, int sites) {
        this.slots = slots;
        this.compute = compute;
        this.routes = routes;
        computeCosts = new double[sites];
        resultCosts = new double[sites];
        copyCosts = new double[sites];
        totals = new double[sites];
    }

    /**
     * Null if the bid is not worth its cost. The cost is concave in the start, except where the start or the end crosses
     * into another slot, so only those starts and the two extremes need trying.
     */
    @Nullable
    Purchase cheapest(Bid bid) {
        double earliest = slots.position(bid.atS());
        double latest = slots.position(bid.atS() + bid.waitS());
        double length = bid.runsS() / slots.lengthS();
        Purchase best = place(bid, slots.span(earliest, length));
        if (latest > earliest) {
            best = cheaper(best, bid, latest, length);
            for (double start = Math.ceil(earliest); start < latest; start++) {
                best = cheaper(best, bid, start, length);
            }
            for (double end = Math.ceil(earliest + length); end - length < latest; end++) {
                best = cheaper(best, bid, Math.max(earliest, end - length), length);
            }
        }
        return best.cost() < bid.value() ? best : null;
    }

    private Purchase cheaper(Purchase best, Bid bid, double start, double length) {
        if (best.cost() <= 0) {
            return best;
        }
        Purchase other = place(bid, slots.span(start, length));
        return other.cost() < best.cost() ? other : best;
    }

    private Purchase place(Bid bid, Span span) {
        compute.read(span, computeCosts);
        if (bid.resultRoutes() >= 0) {
            routes[bid.resultRoutes()].read(span, resultCosts);
        }
        int count = 0;
        for (Bid.Work work : bid.works()) {
            count += 1 + work.reads().length;
        }
        int[] choices = new int[count];
        double cost = 0;
        int next = 0;
        for (Bid.Work work : bid.works()) {
            total(work, span);
            int site = cheapestOf(work.sites());
            if (site < 0) {
                return new Purchase(Double.POSITIVE_INFINITY, span, choices);
            }
            cost += totals[site];
            choices[next++] = site;
            for (int read = 0; read < work.reads().length; read++) {
                int[] copies = work.reads()[read].routes();
                choices[next++] = copies.length == 1 ? copies[0] : readRoutes[read][site];
            }
        }
        return new Purchase(cost, span, choices);
    }

    private int cheapestOf(int[] sites) {
        int best = -1;
        double least = Double.POSITIVE_INFINITY;
        for (int site : sites) {
            if (totals[site] < least) {
                least = totals[site];
                best = site;
            }
        }
        return best;
    }

    private void total(Bid.Work work, Span span) {
        if (work.reads().length > readCosts.length) {
            readCosts = new double[work.reads().length][totals.length];
            readRoutes = new int[work.reads().length][totals.length];
        }
        Arrays.fill(totals, 0);
        add(work.millicores(), computeCosts);
        add(work.outputKbps(), resultCosts);
        for (int read = 0; read < work.reads().length; read++) {
            fromCheapestCopy(work.reads()[read].routes(), span, readCosts[read], readRoutes[read]);
            add(work.reads()[read].kbps(), readCosts[read]);
        }
    }

    private void fromCheapestCopy(int[] copies, Span span, double[] costs, int[] chosen) {
        routes[copies[0]].read(span, costs);
        if (copies.length > 1) {
            Arrays.fill(chosen, copies[0]);
        }
        for (int copy = 1; copy < copies.length; copy++) {
            routes[copies[copy]].read(span, copyCosts);
            for (int site = 0; site < costs.length; site++) {
                if (copyCosts[site] < costs[site]) {
                    costs[site] = copyCosts[site];
                    chosen[site] = copies[copy];
                }
            }
        }
    }

    private void add(double amount, double[] costs) {
        if (amount > 0) {
            for (int site = 0; site < totals.length; site++) {
                totals[site] += amount * costs[site];
            }
        }
    }
}
