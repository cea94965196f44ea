package dev.tollgate.analysis.report;

import java.util.Comparator;
import java.util.PriorityQueue;

/** How much of one resource a set of queries holds at once. Times never go back. */
final class Load {
    private record Share(double untilS, long amount) {}

    private final PriorityQueue<Share> shares = new PriorityQueue<>(Comparator.comparingDouble(Share::untilS));
    private long held;
    private long peak;

    void add(double fromS, double untilS, long amount) {
        hold(fromS, amount);
        shares.add(new Share(untilS, amount));
    }

    /** For a query whose end is not yet known. */
    void hold(double fromS, long amount) {
        held = at(fromS) + amount;
        peak = Math.max(peak, held);
    }

    void release(long amount) {
        held -= amount;
    }

    long at(double atS) {
        while (!shares.isEmpty() && shares.element().untilS() <= atS) {
            held -= shares.remove().amount();
        }
        return held;
    }

    long peak() {
        return peak;
    }
}
