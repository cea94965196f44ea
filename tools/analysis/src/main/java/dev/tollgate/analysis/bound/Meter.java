package dev.tollgate.analysis.bound;

import dev.tollgate.analysis.bound.Slots.Span;
import java.util.Arrays;

/** A price for each site and slot, and the demand that it draws. A span of any length takes the same time to handle. */
final class Meter {
    private final int sites;
    /** Row t is the sum of the prices of the slots before t. */
    private final double[][] priceSums;
    /** Row t is how the demand changes at slot t, until {@link #sumDemand} makes it the demand itself. */
    private final double[][] demand;

    Meter(int slots, int sites) {
        this.sites = sites;
        priceSums = new double[slots + 1][sites];
        demand = new double[slots + 1][sites];
    }

    /** Slots must be priced in order. */
    void setPrices(int slot, double[] prices) {
        for (int site = 0; site < sites; site++) {
            priceSums[slot + 1][site] = priceSums[slot][site] + prices[site];
        }
    }

    /** What one unit costs at each site over the span. */
    void read(Span span, double[] costs) {
        double[] beforeFirst = priceSums[span.first()];
        double[] afterFirst = priceSums[span.first() + 1];
        double[] beforeLast = priceSums[span.last()];
        double[] afterLast = priceSums[span.last() + 1];
        double intoFirst = span.intoFirst();
        double intoLast = span.intoLast();
        for (int site = 0; site < sites; site++) {
            costs[site] = (beforeLast[site] - beforeFirst[site])
                    + intoLast * (afterLast[site] - beforeLast[site])
                    - intoFirst * (afterFirst[site] - beforeFirst[site]);
        }
    }

    void clearDemand() {
        for (double[] row : demand) {
            Arrays.fill(row, 0);
        }
    }

    void hold(Span span, int site, double amount) {
        demand[span.first()][site] += amount * (1 - span.intoFirst());
        demand[span.first() + 1][site] += amount * span.intoFirst();
        demand[span.last()][site] -= amount * (1 - span.intoLast());
        demand[span.last() + 1][site] -= amount * span.intoLast();
    }

    void sumDemand() {
        for (int slot = 1; slot < demand.length; slot++) {
            for (int site = 0; site < sites; site++) {
                demand[slot][site] += demand[slot - 1][site];
            }
        }
    }

    /** The mean over the slot, by site. */
    double[] demand(int slot) {
        return demand[slot];
    }
}
