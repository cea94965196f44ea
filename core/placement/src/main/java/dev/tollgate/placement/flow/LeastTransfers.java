package dev.tollgate.placement.flow;

import java.util.Arrays;

/**
 * The least bandwidth and the lowest bill that a query could have anywhere, however much room there were. They rest on the
 * topology alone, so they prove without a search that what a tenant has left is too little.
 */
final class LeastTransfers {
    /** Keeps a bound below the rounding errors of a flow that meets it exactly. */
    private static final double SAFELY = 1 - 1e-6;

    private final RouteTrees byHops;
    /** A link costs the lower of its two prices, so that a distance is the same both ways. */
    private final RouteTrees byLowerPrice;

    LeastTransfers(FlowNetwork network) {
        double[] hops = new double[network.budget];
        Arrays.fill(hops, 1);
        byHops = RouteTrees.towardSites(network, hops);
        double[] lowerPrices = new double[network.budget];
        for (int[] links : network.linksFrom) {
            for (int link : links) {
                int back = network.estate.link(network.to[link], network.from[link]);
                lowerPrices[link] = Math.min(network.usdPerGb[link], network.usdPerGb[back]);
            }
        }
        byLowerPrice = RouteTrees.towardSites(network, lowerPrices);
    }

    /** On all links together. */
    double kbps(FlowDemand demand) {
        return least(demand, byHops);
    }

    double usd(FlowDemand demand) {
        return demand.gbPerKbps * least(demand, byLowerPrice);
    }

    /** The smaller of an input and its output crosses to the result's site, and the smaller of two joined inputs to the other. */
    private static double least(FlowDemand demand, RouteTrees trees) {
        double sum = 0;
        for (FlowTask task : demand.tasks) {
            Commodity lead = task.members()[0];
            double delivering = 0;
            double joining = 0;
            for (Commodity member : task.members()) {
                if (member.outputKbps() > 0) {
                    delivering +=
                            carrying(Math.min(member.kbps(), member.outputKbps()), member, trees, demand.resultSite);
                }
                if (member.input() != lead.input()) {
                    joining = Math.max(
                            joining, carrying(Math.min(member.kbps(), lead.kbps()), member, trees, lead.copies()));
                }
            }
            sum += Math.max(delivering, joining);
        }
        return SAFELY * sum;
    }

    private static double carrying(double kbps, Commodity input, RouteTrees trees, int... goals) {
        double distance = Double.POSITIVE_INFINITY;
        for (int goal : goals) {
            for (int copy : input.copies()) {
                distance = Math.min(distance, trees.get(goal).distances()[copy]);
            }
        }
        return kbps > 0 ? kbps * distance : 0;
    }
}
