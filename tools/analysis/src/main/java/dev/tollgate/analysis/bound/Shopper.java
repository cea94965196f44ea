package dev.tollgate.analysis.bound;

import dev.tollgate.analysis.bound.Slots.Span;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;

/** Finds a bid's cheapest start and placement at the present prices, whatever the others do. One thread uses it. */
final class Shopper {
    /** A stretch at full speed, in slots. The choices are, for each work in turn, its site and then the routes of each of its reads. */
    record Purchase(double cost, double start, double length, int[] choices) {
        double price() {
            return cost / length;
        }
    }

    /** Time is blurred this many times as much as sites are. */
    private static final double SPREAD = 4;

    private static final double[] BIASES =
            new SplittableRandom(0).doubles(4096, -1, 1).toArray();

    private final Slots slots;
    private final double blur;
    private final Meter compute;
    private final Routes[] routes;
    private final double[] computeCosts;
    private final double[] resultCosts;
    private final double[] copyCosts;
    private final double[] totals;
    /** By read and site. */
    private double[][] readCosts = new double[0][];

    private int[][] readRoutes = new int[0][];
    /** Where the present bid's biases begin. A bid has the same ones in every round. */
    private int firstBias;

    /** @param blur by what share each bid misjudges each site's cost at most. With 0 it finds the cheapest. */
    Shopper(Slots slots, Meter compute, Routes[] routes, int sites, double blur) {
        this.blur = blur;
        this.slots = slots;
        this.compute = compute;
        this.routes = routes;
        computeCosts = new double[sites];
        resultCosts = new double[sites];
        copyCosts = new double[sites];
        totals = new double[sites];
    }

    /** Empty if the bid is not worth its cost. */
    List<Purchase> cheapest(Bid bid, int number) {
        firstBias = Math.floorMod(31 * number, BIASES.length);
        List<Purchase> best = bid.mayPause() ? inPieces(bid) : List.of(inOnePiece(bid));
        return costOf(best) < bid.value() ? best : List.of();
    }

    static double costOf(List<Purchase> pieces) {
        double cost = 0;
        for (Purchase piece : pieces) {
            cost += piece.cost();
        }
        return cost;
    }

    /** At linear prices a speed between 0 and 1 gains nothing, so it runs in its cheapest slots. It may move between them. */
    private List<Purchase> inPieces(Bid bid) {
        double end = slots.position(bid.lastChoiceS());
        List<Purchase> offers = new ArrayList<>();
        for (double start = slots.position(bid.atS()); start < end; start = Math.floor(start) + 1) {
            offers.add(place(bid, start, Math.min(end, Math.floor(start) + 1) - start));
        }
        offers.sort(Comparator.comparingDouble(Purchase::price));
        double[] rivals = new double[offers.size()];
        for (int at = offers.size() - 2; at >= 0; at--) {
            Purchase dearer = offers.get(at + 1);
            rivals[at] = appeal(dearer.price(), offers.get(at).price()) * (dearer.length() + rivals[at + 1]);
        }
        List<Purchase> pieces = new ArrayList<>();
        double left = bid.runsS() / slots.lengthS();
        for (int at = 0; at < offers.size() && (left > 0 || at == 0); at++) {
            Purchase offer = offers.get(at);
            double length = Math.min(offer.length(), left * (offer.length() / (offer.length() + rivals[at])));
            pieces.add(new Purchase(offer.price() * length, offer.start(), length, offer.choices()));
            left -= length;
        }
        return pieces;
    }

    /** With blur, work spreads over slots of like price. Otherwise all of it would jump from one to another. */
    private double appeal(double price, double lowerPrice) {
        if (price == lowerPrice) {
            return 1;
        }
        return blur == 0 ? 0 : StrictMath.pow(lowerPrice / price, 1 / (SPREAD * blur));
    }

    /**
     * The cost is concave in the start, except where the start or the end crosses into another slot, so only those starts
     * and the two extremes need trying.
     */
    private Purchase inOnePiece(Bid bid) {
        double earliest = slots.position(bid.atS());
        double latest = slots.position(bid.atS() + bid.waitS());
        double length = bid.runsS() / slots.lengthS();
        Purchase best = place(bid, earliest, length);
        if (latest > earliest) {
            best = cheaper(best, bid, latest, length);
            for (double start = Math.ceil(earliest); start < latest; start++) {
                best = cheaper(best, bid, start, length);
            }
            for (double end = Math.ceil(earliest + length); end - length < latest; end++) {
                best = cheaper(best, bid, Math.max(earliest, end - length), length);
            }
        }
        return best;
    }

    private Purchase cheaper(Purchase best, Bid bid, double start, double length) {
        if (best.cost() <= 0) {
            return best;
        }
        Purchase other = place(bid, start, length);
        return other.cost() < best.cost() ? other : best;
    }

    private Purchase place(Bid bid, double start, double length) {
        Span span = slots.span(start, length);
        compute.read(span, computeCosts);
        if (bid.resultRoutes() >= 0) {
            routes[bid.resultRoutes()].read(span, resultCosts);
        }
        int[] choices = new int[bid.choices()];
        double cost = 0;
        int next = 0;
        for (Bid.Work work : bid.works()) {
            total(work, span);
            int site = cheapestOf(work.sites());
            if (site < 0) {
                return new Purchase(Double.POSITIVE_INFINITY, start, length, choices);
            }
            cost += totals[site];
            choices[next++] = site;
            for (int read = 0; read < work.reads().length; read++) {
                int[] copies = work.reads()[read].routes();
                choices[next++] = copies.length == 1 ? copies[0] : readRoutes[read][site];
            }
        }
        return new Purchase(cost, start, length, choices);
    }

    private int cheapestOf(int[] sites) {
        int best = -1;
        double least = Double.POSITIVE_INFINITY;
        for (int site : sites) {
            double seen = totals[site] * (1 + blur * BIASES[(firstBias + site) % BIASES.length]);
            if (seen < least) {
                least = seen;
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
