package dev.tollgate.model;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.concurrent.atomic.AtomicReferenceArray;

/** The shortest round trip between two sites, by their index in the topology. Any thread may ask. */
public final class RoundTrips {
    private record Hop(int to, double millis) {}

    private final List<List<Hop>> hops = new ArrayList<>();
    /** Worked out when first asked for: all the rows of a large estate take a second. */
    private final AtomicReferenceArray<double[]> rows;

    public RoundTrips(Topology topology) {
        Map<String, Integer> indexes = new HashMap<>();
        for (Site site : topology.sites()) {
            indexes.put(site.name(), hops.size());
            hops.add(new ArrayList<>());
        }
        for (Link link : topology.links()) {
            int a = indexes.getOrDefault(link.a(), 0);
            int b = indexes.getOrDefault(link.b(), 0);
            hops.get(a).add(new Hop(b, link.rttMs()));
            hops.get(b).add(new Hop(a, link.rttMs()));
        }
        rows = new AtomicReferenceArray<>(hops.size());
    }

    /** Infinite if no route joins the two. */
    public double millis(int from, int to) {
        return row(from)[to];
    }

    /**
     * The longest trip between joined sites, or over one link. It is found by two sweeps of each piece of the estate,
     * which is seldom short of the truth, and never by more than half.
     */
    public double longestMillis() {
        double longest = hops.stream()
                .flatMap(List::stream)
                .mapToDouble(Hop::millis)
                .max()
                .orElse(0);
        BitSet reached = new BitSet();
        for (int start = 0; start < hops.size(); start = reached.nextClearBit(start)) {
            int edge = farthest(start, reached);
            longest = Math.max(longest, millis(edge, farthest(edge, reached)));
        }
        return longest;
    }

    private int farthest(int from, BitSet reached) {
        double[] row = row(from);
        int farthest = from;
        for (int site = 0; site < row.length; site++) {
            if (Double.isFinite(row[site])) {
                reached.set(site);
                farthest = row[site] > row[farthest] ? site : farthest;
            }
        }
        return farthest;
    }

    private double[] row(int from) {
        double[] row = rows.get(from);
        if (row == null) {
            row = shortestFrom(from);
            rows.set(from, row);
        }
        return row;
    }

    private double[] shortestFrom(int from) {
        double[] millis = new double[hops.size()];
        Arrays.fill(millis, Double.POSITIVE_INFINITY);
        millis[from] = 0;
        PriorityQueue<Hop> frontier = new PriorityQueue<>(Comparator.comparingDouble(Hop::millis));
        frontier.add(new Hop(from, 0));
        while (!frontier.isEmpty()) {
            Hop nearest = frontier.remove();
            for (Hop hop : nearest.millis > millis[nearest.to] ? List.<Hop>of() : hops.get(nearest.to)) {
                if (nearest.millis + hop.millis < millis[hop.to]) {
                    millis[hop.to] = nearest.millis + hop.millis;
                    frontier.add(new Hop(hop.to, millis[hop.to]));
                }
            }
        }
        return millis;
    }
}
