package dev.tollgate.placement.flow;

import java.util.Arrays;

/**
 * The shortest route from every site to its best goal, by fixed lengths. It never changes, so threads can share it.
 *
 * @param next by site, the one after it on its route, or {@link Frontier#END} where the route ends or there is none
 * @param distances by site, and infinite where there is no route
 */
@SuppressWarnings("ArrayRecordComponent")
record RouteTree(int[] next, double[] distances) {
    /** @param lengths by link */
    static RouteTree toward(int goal, FlowNetwork network, double[] lengths) {
        Frontier frontier = new Frontier(network.sites);
        frontier.offer(goal, 0, Frontier.END);
        return grown(frontier, network, lengths);
    }

    /** Every site is a goal, and ending there adds its price, times the weight, to a route's length. */
    static RouteTree towardCheapest(double[] sitePrices, double weight, FlowNetwork network, double[] lengths) {
        Frontier frontier = new Frontier(network.sites);
        for (int site = 0; site < network.sites; site++) {
            frontier.offer(site, weight * sitePrices[site], Frontier.END);
        }
        return grown(frontier, network, lengths);
    }

    private static RouteTree grown(Frontier frontier, FlowNetwork network, double[] lengths) {
        int[] next = new int[network.sites];
        double[] distances = new double[network.sites];
        Arrays.fill(next, Frontier.END);
        Arrays.fill(distances, Double.POSITIVE_INFINITY);
        for (int site; (site = frontier.settleNext()) != Frontier.END; ) {
            distances[site] = frontier.distance[site];
            next[site] = frontier.via[site] == Frontier.END ? Frontier.END : network.to[frontier.via[site]];
            for (int link : network.linksInto[site]) {
                frontier.offer(network.from[link], distances[site] + lengths[link], link);
            }
        }
        return new RouteTree(next, distances);
    }

    /** Adds the sites of the route that starts there. */
    void addRoute(int from, Scope scope) {
        for (int site = from; site != Frontier.END; site = next[site]) {
            scope.add(site);
        }
    }
}
