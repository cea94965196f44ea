package dev.tollgate.placement.flow;

import java.util.BitSet;

/**
 * Chooses the sites among which a query is planned first: its copies and their neighbours, and the shared routes from those
 * copies to the result's site, to cheap cores, and to the inputs that they are joined with.
 */
final class Subgraph {
    private static final int NEIGHBOURS = 24;
    /** A copy with fewer, such as one that hangs on a hub, gets those of its neighbours too. */
    private static final int FEWEST_NEIGHBOURS = 4;
    /** Of the sites to which work is confined. */
    private static final int NEAREST_ALLOWED = 4;

    private final SharedRoutes routes;
    private final FlowNetwork network;
    private final Scope scope;
    private final Frontier candidates;

    Subgraph(SharedRoutes routes) {
        this.routes = routes;
        network = routes.network;
        scope = new Scope(network.sites);
        candidates = new Frontier(network.sites);
    }

    /** It lasts until the next call. */
    Scope of(FlowDemand demand) {
        PricedRoutes priced = routes.priced();
        if (priced == null) {
            return network.whole;
        }
        scope.clear();
        for (FlowTask task : demand.tasks) {
            addTask(task, demand.resultSite, priced);
            if (2 * scope.size() > network.sites) {
                return network.whole;
            }
        }
        return scope;
    }

    private void addTask(FlowTask task, int resultSite, PricedRoutes priced) {
        Commodity lead = task.members()[0];
        double kbps = 0;
        for (Commodity member : task.members()) {
            kbps += member.kbps();
        }
        RouteTree towardCores = priced.towardCores(task.millicores() / kbps, task.named().length > 0);
        for (Commodity member : task.members()) {
            for (int copy : member.copies()) {
                towardCores.addRoute(copy, scope);
                addNeighbours(copy, member, towardCores, priced);
                if (task.outputKbps() > 0) {
                    addRoutes(copy, resultSite, priced);
                }
                if (member.input() != lead.input()) {
                    for (int goal : lead.copies()) {
                        addRoutes(copy, goal, priced);
                    }
                }
            }
        }
        BitSet allowed = task.sites();
        if (allowed != null && lead.copies().length > 0 && !mayRunAtACopy(task)) {
            addNearest(allowed, task, resultSite, priced);
        }
    }

    /** Those by way of which cores are cheapest. */
    private void addNeighbours(int copy, Commodity input, RouteTree towardCores, PricedRoutes priced) {
        candidates.clear();
        candidates.offer(copy, towardCores.distances()[copy], Frontier.END);
        boolean hasFew = network.linksFrom[copy].length < FEWEST_NEIGHBOURS;
        BitSet allowed = input.allowed();
        for (int site; candidates.settledCount() <= NEIGHBOURS && (site = candidates.settleNext()) != Frontier.END; ) {
            scope.add(site);
            if (site == copy || hasFew) {
                double wayThere = candidates.distance[site] - towardCores.distances()[site];
                for (int link : network.linksFrom[site]) {
                    int next = network.to[link];
                    if (allowed == null || allowed.get(next)) {
                        candidates.offer(
                                next,
                                wayThere + priced.lengths[link] + towardCores.distances()[next],
                                link);
                    }
                }
            }
        }
    }

    /** The lowest bill is what the query would pay on an idle estate, and is a second way if the first has filled up. */
    private void addRoutes(int from, int goal, PricedRoutes priced) {
        priced.towardSites.get(goal).addRoute(from, scope);
        routes.byBill.get(goal).addRoute(from, scope);
    }

    private static boolean mayRunAtACopy(FlowTask task) {
        for (int copy : task.members()[0].copies()) {
            if (task.mayRunAt(copy)) {
                return true;
            }
        }
        return false;
    }

    /** The way back from a site stands for the way there, so that one tree ranks them all. */
    private void addNearest(BitSet allowed, FlowTask task, int resultSite, PricedRoutes priced) {
        double[] distances =
                priced.towardSites.get(task.members()[0].copies()[0]).distances();
        candidates.clear();
        allowed.stream().forEach(site -> candidates.offer(site, distances[site], Frontier.END));
        for (int site;
                candidates.settledCount() < NEAREST_ALLOWED && (site = candidates.settleNext()) != Frontier.END; ) {
            for (Commodity member : task.members()) {
                for (int copy : member.copies()) {
                    priced.towardSites.get(site).addRoute(copy, scope);
                }
            }
            if (task.outputKbps() > 0) {
                priced.towardSites.get(resultSite).addRoute(site, scope);
            }
        }
    }
}
