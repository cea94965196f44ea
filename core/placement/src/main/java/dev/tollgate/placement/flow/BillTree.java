package dev.tollgate.placement.flow;

import java.util.Arrays;
import java.util.Comparator;
import java.util.PriorityQueue;

/**
 * The routes with the lowest bill from one site, or toward it. They change only with the estate. No route costs less than
 * its bill, so they bound every search, and they end it wherever their links are not in demand.
 */
final class BillTree {
    static final int END = -1;

    /** Makes the shorter of two equally dear routes win. */
    private static final double USD_FOR_A_HOP = 1e-12;

    private record Reached(int site, int via, double usdPerGb, double length) {}

    /** By site. It is infinite where there is no route. */
    final double[] usdPerGb;
    /** By site: its link on the side of the root, or {@link #END}. */
    final int[] via;
    /** The sites that have a route, the cheapest first. */
    final int[] nearest;

    BillTree(FlowNetwork network, int root, boolean outward) {
        usdPerGb = new double[network.sites];
        via = new int[network.sites];
        Arrays.fill(usdPerGb, Double.POSITIVE_INFINITY);
        int[] found = new int[network.sites];
        int count = 0;
        PriorityQueue<Reached> queue =
                new PriorityQueue<>(Comparator.comparingDouble(Reached::length).thenComparingInt(Reached::site));
        queue.add(new Reached(root, END, 0, 0));
        while (!queue.isEmpty()) {
            Reached next = queue.remove();
            if (usdPerGb[next.site] < Double.POSITIVE_INFINITY) {
                continue;
            }
            usdPerGb[next.site] = next.usdPerGb;
            via[next.site] = next.via;
            found[count++] = next.site;
            for (int link : (outward ? network.linksFrom : network.linksInto)[next.site]) {
                int far = (outward ? network.to : network.from)[link];
                double usd = network.usdPerGb[link];
                if (usdPerGb[far] == Double.POSITIVE_INFINITY) {
                    queue.add(new Reached(far, link, next.usdPerGb + usd, next.length + usd + USD_FOR_A_HOP));
                }
            }
        }
        nearest = Arrays.copyOf(found, count);
    }
}
