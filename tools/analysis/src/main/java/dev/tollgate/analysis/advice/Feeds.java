package dev.tollgate.analysis.advice;

import dev.tollgate.model.Resource;
import java.util.Collection;
import java.util.List;

/** The flows that keep copies fresh: their routes, and what they cost over the trace's time. */
final class Feeds {
    /** Feeds never pause, so they must leave most of a link to the queries. */
    private static final double MOST_OF_LINK = 0.25;

    private final Graph graph;
    private final double[] meanPrices;
    private final double usdWeight;
    private final double spanS;
    private final double[] kbps;

    /** By site: the cost of the cheapest feed, and the site before it on that feed's route. */
    record Routes(double[] costs, int[] before) {}

    Feeds(Graph graph, double[] meanPrices, double usdWeight, double spanS) {
        this.graph = graph;
        this.meanPrices = meanPrices;
        this.usdWeight = usdWeight;
        this.spanS = spanS;
        kbps = new double[meanPrices.length];
    }

    Routes routes(Dataset dataset, Collection<String> sources) {
        double[] linkCosts = new double[kbps.length];
        for (int link : graph.links) {
            Resource resource = graph.estate.resource(link);
            double perS =
                    dataset.kbps() * meanPrices[link] + dataset.gbPerDay / 86_400 * usdWeight * resource.usdPerGb();
            boolean fits = kbps[link] + dataset.kbps() <= MOST_OF_LINK * resource.capacity();
            linkCosts[link] = fits ? Math.max(Double.MIN_NORMAL, perS * spanS) : Graph.CLOSED;
        }
        double[] costs = graph.startingAt(sources);
        return new Routes(costs, graph.spreadForward(costs, linkCosts, graph.mask(dataset.allowedSites)));
    }

    /** Books the feed, and returns its route. */
    List<String> open(Dataset dataset, Routes routes, int site) {
        List<String> route = graph.route(routes.before(), site);
        Copying.links(graph.estate, route)
                .forEach(link -> kbps[graph.estate.resourceIndex(link.name())] += dataset.kbps());
        return route;
    }
}
