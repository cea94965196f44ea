package dev.tollgate.analysis.bound;

import dev.tollgate.analysis.bound.Slots.Span;
import java.util.concurrent.atomic.AtomicLongArray;

/** A price for each site and slot, and the demand that it draws. A span of any length takes the same time to handle. */
final class Meter {
    private static final double PARTS_PER_UNIT = 64;

    private final int sites;
    /** Row t is the sum of the prices of the slots before t. Rows lie end to end, each with a place for every site. */
    private final double[] priceSums;
    /** Row t is how the demand changes at slot t. Whole numbers add up alike in whatever order threads add them. */
    private final AtomicLongArray demandChanges;

    Meter(int slots, int sites) {
        this.sites = sites;
        priceSums = new double[(slots + 1) * sites];
        demandChanges = new AtomicLongArray((slots + 1) * sites);
    }

    /** Slots must be priced in order. */
    void setPrices(int slot, double[] prices) {
        for (int site = 0, at = slot * sites; site < sites; site++, at++) {
            priceSums[at + sites] = priceSums[at] + prices[site];
        }
    }

    /** What one unit costs at each site over the span. */
    void read(Span span, double[] costs) {
        double intoFirst = span.intoFirst();
        double intoLast = span.intoLast();
        for (int site = 0, first = span.first() * sites, last = span.last() * sites; site < sites; site++) {
            double beforeFirst = priceSums[first + site];
            double beforeLast = priceSums[last + site];
            costs[site] = (beforeLast - beforeFirst)
                    + intoLast * (priceSums[last + sites + site] - beforeLast)
                    - intoFirst * (priceSums[first + sites + site] - beforeFirst);
        }
    }

    /** A negative amount takes an earlier one back. Threads may call it side by side. */
    void hold(Span span, int site, double amount) {
        long parts = (long) (amount * PARTS_PER_UNIT);
        change(span.first() * sites + site, parts, span.intoFirst());
        change(span.last() * sites + site, -parts, span.intoLast());
    }

    private void change(int at, long parts, double intoSlot) {
        long later = (long) ((double) parts * intoSlot);
        demandChanges.getAndAdd(at, parts - later);
        demandChanges.getAndAdd(at + sites, later);
    }

    /** Turns the mean demand over the slot before, by site, into that over this one. */
    void stepDemand(int slot, double[] demand) {
        for (int site = 0; site < sites; site++) {
            demand[site] += (double) demandChanges.getPlain(slot * sites + site) / PARTS_PER_UNIT;
        }
    }
}
