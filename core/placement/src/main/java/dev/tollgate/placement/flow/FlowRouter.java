package dev.tollgate.placement.flow;

import static java.lang.Double.POSITIVE_INFINITY;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the cheapest sites and routes at the market's present prices. A link costs every input the same for each
 * kbit/s, so one tree toward the result site serves all the outputs.
 */
final class FlowRouter {
    static final int NOWHERE = -1;
    private static final int[] NO_LINKS = {};

    /** For which load a price counts the rise of a curve: for none, for the task alone, or for it on top of the present one. */
    private enum Bend {
        NONE,
        ALONE,
        ON_TOP
    }

    private final FlowNetwork network;
    private final ResourceCosts market;
    private final Effort effort;
    private final List<PathTree> fromCopies = new ArrayList<>();
    private final PathTree toResult;
    private final int[] resultSite = new int[1];

    FlowRouter(FlowNetwork network, ResourceCosts market, Effort effort) {
        this.network = network;
        this.market = market;
        this.effort = effort;
        toResult = new PathTree(network, market, effort, false);
    }

    void open(FlowDemand demand) {
        while (fromCopies.size() < demand.commodities.length) {
            fromCopies.add(new PathTree(network, market, effort, true));
        }
        resultSite[0] = demand.resultSite;
        refreshResultTree();
    }

    /** Outputs are small, so their routes may lag behind prices until the caller asks for this. */
    void refreshResultTree() {
        if (resultSite[0] != NOWHERE) {
            toResult.refresh(resultSite, null, 0);
        }
    }

    /**
     * The site at which the task is cheapest, if it is under the bound there.
     *
     * @param favorRoom for a first guess: count what the whole task would pay at a site, and what it would overflow
     */
    int cheapestSite(FlowTask task, boolean favorRoom, double bound) {
        PathTree lead = refreshTrees(task, favorRoom);
        int best = NOWHERE;
        double leadKbps = task.members()[0].kbps();
        for (int rank = 0; lead.mayBeWithin(rank, bound / leadKbps); rank++) {
            int site = lead.nearest(rank);
            if (site == PathTree.END || leadPrice(task, site) >= bound) {
                break;
            }
            if (task.mayRunAt(site) && market.takesWork(site)) {
                Curve compute = market.curve(network.compute[site]);
                double bend = favorRoom ? compute.bend(compute.load + task.millicores()) : 0;
                double price = plusNamed(
                        priceAt(task, site, bend, bound),
                        task.named(),
                        site,
                        favorRoom ? Bend.ON_TOP : Bend.NONE,
                        bound);
                if (price < bound) {
                    bound = price;
                    best = site;
                }
            }
        }
        return best;
    }

    /** Whether the result's site is down, or every copy of an input is, so that no route is worth looking for. */
    boolean isCutOff(FlowDemand demand) {
        for (Commodity commodity : demand.commodities) {
            if (Arrays.stream(commodity.copies()).noneMatch(market::isUp)
                    || (commodity.outputKbps() > 0 && !market.isUp(demand.resultSite))) {
                return true;
            }
        }
        return false;
    }

    /** Whether the task's inputs can get to the site, and its outputs away. If so, their routes are known. */
    boolean canRunAt(FlowTask task, int site) {
        refreshTrees(task, true);
        return site != NOWHERE && task.mayRunAt(site) && priceAt(task, site, 0, POSITIVE_INFINITY) < POSITIVE_INFINITY;
    }

    /** For each place of the scope, a lower bound on the price of a whole task there. It is exact where it is under the bound. */
    double[] sitePrices(FlowTask task, double bound) {
        PathTree lead = refreshTrees(task, false);
        Scope scope = market.scope();
        double[] prices = new double[scope.size()];
        double beyond = POSITIVE_INFINITY;
        int near = 0;
        for (int site; (site = lead.nearest(near)) != PathTree.END; near++) {
            if (leadPrice(task, site) > bound) {
                beyond = leadPrice(task, site);
                break;
            }
        }
        for (int place = 0; place < prices.length; place++) {
            prices[place] = task.mayRunAt(scope.siteAt(place)) ? beyond : POSITIVE_INFINITY;
        }
        for (int rank = 0; rank < near; rank++) {
            int site = lead.nearest(rank);
            prices[scope.placeOf(site)] =
                    task.mayRunAt(site) && market.takesWork(site) ? leastPriceAt(task, site, bound) : POSITIVE_INFINITY;
        }
        effort.spend(prices.length + 10L * near);
        return prices;
    }

    /** What the task costs at least, wherever it runs, or the bound if that is less. */
    double leastPrice(FlowTask task, double bound) {
        PathTree lead = refreshTrees(task, false);
        double leadKbps = task.members()[0].kbps();
        for (int rank = 0; lead.mayBeWithin(rank, bound / leadKbps); rank++) {
            int site = lead.nearest(rank);
            if (site == PathTree.END || leadPrice(task, site) >= bound) {
                break;
            }
            if (task.mayRunAt(site) && market.takesWork(site)) {
                bound = Math.min(bound, leastPriceAt(task, site, bound));
            }
        }
        return bound;
    }

    /** The price of the cheapest column of one input at a site. Past the bound it is only a lower bound. */
    double priceAt(Commodity commodity, int site, double bound) {
        PathTree tree = fromCopies.get(commodity.input());
        tree.refresh(commodity.copies(), commodity.allowed(), 0);
        double price = commodity.millicores() * market.curve(network.compute[site]).price;
        price = plusNamed(price, commodity.named(), site, Bend.NONE, bound);
        price = plusRoute(price, tree, commodity.kbps(), site, bound);
        return commodity.outputKbps() > 0 ? plusRoute(price, toResult, commodity.outputKbps(), site, bound) : price;
    }

    /** The routes that the last search found to a site that it priced under its bound. */
    Column column(FlowDemand demand, Commodity commodity, int site) {
        int[] route = fromCopies.get(commodity.input()).route(site);
        int[] resultRoute = commodity.outputKbps() > 0 ? toResult.route(site) : NO_LINKS;
        return new Column(network, demand, commodity, site, route, resultRoute);
    }

    /** The cheapest column of one input at a site, if there is any. */
    @Nullable
    Column columnAt(FlowDemand demand, Commodity commodity, int site) {
        boolean possible = market.takesWork(site) && priceAt(commodity, site, POSITIVE_INFINITY) < POSITIVE_INFINITY;
        return possible ? column(demand, commodity, site) : null;
    }

    private PathTree refreshTrees(FlowTask task, boolean favorRoom) {
        for (Commodity member : task.members()) {
            fromCopies.get(member.input()).refresh(member.copies(), member.allowed(), favorRoom ? member.kbps() : 0);
        }
        return fromCopies.get(task.members()[0].input());
    }

    /** What the first member pays to get to a site that its tree has reached. No farther site costs the task less. */
    private double leadPrice(FlowTask task, int site) {
        Commodity lead = task.members()[0];
        return lead.kbps() * fromCopies.get(lead.input()).distanceTo(site, POSITIVE_INFINITY);
    }

    /** A whole task pays the rise of its site's curves too, whatever else runs there. */
    private double leastPriceAt(FlowTask task, int site, double bound) {
        double bend = task.whole() ? market.curve(network.compute[site]).bend(task.millicores()) : 0;
        return plusNamed(
                priceAt(task, site, bend, bound), task.named(), site, task.whole() ? Bend.ALONE : Bend.NONE, bound);
    }

    private double priceAt(FlowTask task, int site, double bend, double bound) {
        double price = bend + task.millicores() * market.curve(network.compute[site]).price;
        for (Commodity member : task.members()) {
            price = plusRoute(price, fromCopies.get(member.input()), member.kbps(), site, bound);
        }
        return task.outputKbps() > 0 ? plusRoute(price, toResult, task.outputKbps(), site, bound) : price;
    }

    /** The site's named resources are looked up only while it could still be under the bound. */
    private double plusNamed(double price, double[] named, int site, Bend bend, double bound) {
        for (int kind = 0; kind < named.length && price < bound; kind++) {
            if (named[kind] > 0) {
                Curve curve = market.curve(network.named[site][kind]);
                price += named[kind] * curve.price;
                price += bend == Bend.NONE ? 0 : curve.bend(named[kind] + (bend == Bend.ON_TOP ? curve.load : 0));
            }
        }
        return price;
    }

    private static double plusRoute(double price, PathTree tree, double kbps, int site, double bound) {
        if (price >= bound) {
            return price;
        }
        double limit = (bound - price) / kbps;
        double distance = tree.distanceTo(site, limit);
        if (distance == POSITIVE_INFINITY) {
            return POSITIVE_INFINITY;
        }
        // A search that stopped short has no route, so rounding must not bring its price under the bound.
        return distance >= limit ? Math.max(bound, price + kbps * distance) : price + kbps * distance;
    }
}
