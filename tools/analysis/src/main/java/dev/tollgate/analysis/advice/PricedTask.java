package dev.tollgate.analysis.advice;

import static dev.tollgate.analysis.advice.Graph.CLOSED;

import dev.tollgate.model.Query;
import dev.tollgate.model.Resource;
import java.util.List;
import java.util.function.Function;

/**
 * What a task would cost at the prices of one moment, and what one more copy would save. It is a sketch of the planner,
 * with one route for each input, that prices a copy at every site in one search. Costs are in the unit of a query's value.
 */
final class PricedTask {
    /** How steeply a price rises as the task itself fills a resource: by e to this power, from empty to full. */
    private static final double STEEPNESS = 4;

    /** The planner spreads a transfer over several routes, and splittable work over several sites. */
    private static final double ROUTE_SHARE = 0.7;

    private static final double SPLIT_SHARE = 0.4;

    /** A refusal costs only the query's value. A little credit past that lets a join gain by steps, one copy at a time. */
    private static final double CREDIT_PAST_REFUSAL = 0.3;

    final Task task;
    /** By read and site: what a copy there would save, given the copies so far. */
    final float[][] gains;

    private final Graph graph;
    private final PriceHistory.Moment moment;
    private final double usdWeight;
    private final double share;
    /** By site: the cores, and the way of the output from there. */
    private final double[] running;
    /** The cost above which the query is refused. */
    private final double threshold;

    PricedTask(Task task, Graph graph, PriceHistory prices, double atS, double usdWeight) {
        this.task = task;
        this.graph = graph;
        this.usdWeight = usdWeight;
        share = task.isSplittable() ? SPLIT_SHARE : 1;
        moment = prices.at(atS);
        running = running(moment);
        gains = new float[task.reads().size()][graph.sites];
        double[] idle = running(prices.idle());
        for (Task.Read read : task.reads()) {
            add(idle, arrival(read, read.homes(), linkCosts(read.input().gb(), prices.idle())));
        }
        threshold = query().value() + (least(idle) < CLOSED ? least(idle) : 0);
    }

    /** Works {@link #gains} out again, given the sites that can serve each read. */
    void price(Function<Task.Read, List<String>> sources) {
        List<Task.Read> reads = task.reads();
        double[][] linkCosts = new double[reads.size()][];
        double[][] arrivals = new double[reads.size()][];
        double[][] others = new double[reads.size()][];
        double[] total = running.clone();
        for (int index = 0; index < reads.size(); index++) {
            linkCosts[index] = linkCosts(reads.get(index).input().gb(), moment);
            arrivals[index] = arrival(reads.get(index), sources.apply(reads.get(index)), linkCosts[index]);
            others[index] = total.clone();
            add(total, arrivals[index]);
        }
        double now = loss(least(total));
        double[] later = new double[graph.sites];
        for (int index = reads.size() - 1; index >= 0; index--) {
            if (reads.get(index).canUseCopy()) {
                add(others[index], later);
                graph.spreadBackward(
                        others[index],
                        linkCosts[index],
                        graph.mask(reads.get(index).input().allowedSites()));
                for (int site = 0; site < graph.sites; site++) {
                    gains[index][site] = (float) Math.max(0, task.weight() * (now - loss(others[index][site])));
                }
            }
            add(later, arrivals[index]);
        }
    }

    /** A copy has saved this much. The gains that are left are exact for a task of one read, and estimates for a join. */
    void noteSaved(float saved) {
        for (float[] bySite : gains) {
            for (int site = 0; site < bySite.length; site++) {
                bySite[site] = Math.max(0, bySite[site] - saved);
            }
        }
    }

    private double loss(double cost) {
        return cost <= threshold
                ? cost
                : threshold + query().value() * CREDIT_PAST_REFUSAL * Math.min(3, StrictMath.log(cost / threshold));
    }

    private double[] running(PriceHistory.Moment at) {
        double cores = 0;
        double outputGb = 0;
        for (Task.Read read : task.reads()) {
            cores += read.input().cores();
            outputGb += read.input().outputGb();
        }
        double[] costs = new double[graph.sites];
        String resultSite = query().resultSite();
        if (outputGb > 0 && resultSite != null) {
            costs = graph.startingAt(List.of(resultSite));
            graph.spreadBackward(costs, linkCosts(outputGb, at), null);
        }
        boolean[] allowed = graph.mask(query().computeSites());
        for (int site = 0; site < graph.sites; site++) {
            boolean able = (allowed == null || allowed[site])
                    && graph.estate.site(site).millicores() > 0;
            costs[site] += able ? holding(graph.estate.compute(site), 1000 * cores, share, at) : CLOSED;
        }
        return costs;
    }

    private double[] arrival(Task.Read read, List<String> sources, double[] linkCosts) {
        double[] costs = graph.startingAt(sources);
        graph.spreadForward(costs, linkCosts, graph.mask(read.input().allowedSites()));
        return costs;
    }

    private double[] linkCosts(double gb, PriceHistory.Moment at) {
        double[] costs = new double[at.prices().length];
        double kbps = gb * 8e6 / query().durationS();
        for (int link : graph.links) {
            costs[link] = holding(link, kbps, share * ROUTE_SHARE, at)
                    + usdWeight * gb * graph.estate.resource(link).usdPerGb();
        }
        return costs;
    }

    /** The whole amount, at the price that its largest piece would meet. What does not fit puts the query at risk. */
    private double holding(int index, double amount, double pieceShare, PriceHistory.Moment at) {
        Resource resource = graph.estate.resource(index);
        double piece = pieceShare * amount;
        double rise = STEEPNESS * Math.min(1, piece / resource.capacity());
        double price = at.prices()[index] * (1 + rise / 2 + rise * rise / 6);
        double unfit = piece > at.free()[index] ? 1 - at.free()[index] / piece : 0;
        return price * amount * query().durationS() + unfit * query().value();
    }

    private Query query() {
        return task.line().query();
    }

    private static void add(double[] sums, double[] more) {
        for (int site = 0; site < sums.length; site++) {
            sums[site] += more[site];
        }
    }

    private static double least(double[] costs) {
        double least = CLOSED;
        for (double cost : costs) {
            least = Math.min(least, cost);
        }
        return least;
    }
}
