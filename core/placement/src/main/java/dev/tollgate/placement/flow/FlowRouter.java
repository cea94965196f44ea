package dev.tollgate.placement.flow;

import static java.lang.Double.POSITIVE_INFINITY;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Finds the cheapest sites and routes at the market's present prices. A link costs every input the same for each
 * kbit/s, so one tree toward the result site serves all the outputs.
 */
final class FlowRouter {
    static final int NOWHERE = -1;

    private static final int[] NO_LINKS = {};

    /** Which rise in a site's price counts, beyond the price of its next core. */
    private enum Bend {
        NONE,
        /** That from the task on top of the present load. */
        ON_TOP,
        /** That from the task alone, which it meets whatever else moves away. */
        ALONE
    }

    private final FlowNetwork network;
    private final ResourceCosts market;
    private final Effort effort;
    private final PathTree toResult;
    private final int[] resultSite = new int[1];
    private PathTree[] fromCopies = {};

    /** The least that the task in hand might pay, bit by bit, at a site whose price rises before all of it is there. */
    private double leastBeforeBend;

    private double passedOver;

    FlowRouter(FlowNetwork network, ResourceCosts market, Effort effort) {
        this.network = network;
        this.market = market;
        this.effort = effort;
        toResult = new PathTree(network, market, effort, false);
    }

    void open(FlowDemand demand) {
        int known = fromCopies.length;
        if (known < demand.commodities.length) {
            fromCopies = Arrays.copyOf(fromCopies, demand.commodities.length);
            for (int input = known; input < fromCopies.length; input++) {
                fromCopies[input] = new PathTree(network, market, effort, true);
            }
        }
        for (Commodity commodity : demand.commodities) {
            fromCopies[commodity.input()].open(commodity.copies(), commodity.allowed());
        }
        if (demand.resultSite != NOWHERE) {
            resultSite[0] = demand.resultSite;
            toResult.open(resultSite, null);
        }
        passedOver = 0;
    }

    /** Outputs are small, so their routes may lag behind prices until the caller asks for this. */
    void refreshResultTree() {
        toResult.refresh(0);
    }

    /**
     * The site at which the task is cheapest, if it is under the bound there. Sites are tried in order of the bill for
     * the task's first member, until that alone is too much.
     *
     * @param favorRoom for a first guess: count what the whole task would pay at a site, and what it would overflow
     */
    int cheapestSite(FlowTask task, boolean favorRoom, double bound) {
        PathTree lead = refreshTrees(task, favorRoom);
        double leadKbps = task.members()[0].kbps();
        Bend bend = favorRoom ? Bend.ON_TOP : Bend.NONE;
        int best = NOWHERE;
        leastBeforeBend = POSITIVE_INFINITY;
        boolean near = true;
        for (int rank = 0; near; rank++) {
            near = false;
            for (int root = 0; root < lead.rootCount(); root++) {
                BillTree bills = lead.bills(root);
                int site = rank < bills.nearest.length ? bills.nearest[rank] : NOWHERE;
                if (site != NOWHERE && leadKbps * market.billOf(bills.usdPerGb[site]) < bound) {
                    near = true;
                    double price = lead.billsFor(site) == bills ? priceAt(task, site, bend, bound) : bound;
                    if (price < bound) {
                        bound = price;
                        best = site;
                    }
                }
            }
        }
        if (favorRoom) {
            notePassedOver(task, bound);
        }
        return best;
    }

    /** The most that the first guesses may have lost by favoring room, were no price to change. */
    double passedOver() {
        return passedOver;
    }

    /** Whether the task's inputs can get to the site, and its outputs away. If so, their routes are known. */
    boolean canRunAt(FlowTask task, int site) {
        refreshTrees(task, true);
        passedOver = POSITIVE_INFINITY;
        return site != NOWHERE && priceAt(task, site, Bend.NONE, POSITIVE_INFINITY) < POSITIVE_INFINITY;
    }

    /** For each site, a lower bound on the price of a whole task there. It is exact where it is under the bound. */
    double[] sitePrices(FlowTask task, double bound) {
        refreshTrees(task, false);
        double[] prices = new double[network.sites];
        for (int site = 0; site < prices.length; site++) {
            prices[site] = priceAt(task, site, Bend.ALONE, bound);
        }
        return prices;
    }

    /** The price of the cheapest column of one input at a site. Past the bound it is only a lower bound. */
    double priceAt(Commodity commodity, int site, double bound) {
        PathTree tree = fromCopies[commodity.input()];
        tree.refresh(0);
        double price = commodity.millicores() * market.curve(network.compute[site]).price
                + tree.leastPrice(site, commodity.kbps())
                + leastOfOutput(commodity.outputKbps(), site);
        price = withRoute(price, tree, commodity.kbps(), site, bound);
        return commodity.outputKbps() > 0 ? withRoute(price, toResult, commodity.outputKbps(), site, bound) : price;
    }

    /** The routes that the last search found to a site that it priced under its bound. */
    Column column(FlowDemand demand, Commodity commodity, int site) {
        int[] route = fromCopies[commodity.input()].route(site);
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
            fromCopies[member.input()].refresh(favorRoom ? member.kbps() : 0);
        }
        return fromCopies[task.members()[0].input()];
    }

    private void notePassedOver(FlowTask task, double price) {
        passedOver += price > leastBeforeBend ? price - leastBeforeBend : 0;
        for (Commodity member : task.members()) {
            if (fromCopies[member.input()].avoidedALink()) {
                passedOver = POSITIVE_INFINITY;
            }
        }
    }

    /** It starts from lower bounds, and makes them exact, the quickest first, for as long as the sum is under the bound. */
    private double priceAt(FlowTask task, int site, Bend bend, double bound) {
        effort.spend(2L + task.members().length);
        if (!task.mayRunAt(site)) {
            return POSITIVE_INFINITY;
        }
        double price = leastOfOutput(task.outputKbps(), site);
        for (Commodity member : task.members()) {
            price += fromCopies[member.input()].leastPrice(site, member.kbps());
        }
        if (price >= bound) {
            return price;
        }
        if (!market.takesWork(site)) {
            return POSITIVE_INFINITY;
        }
        Curve compute = market.curve(network.compute[site]);
        price += task.millicores() * compute.price;
        double load = task.millicores() + (bend == Bend.ON_TOP ? compute.load : 0);
        if (bend != Bend.NONE && price < bound && load > compute.end(compute.segment)) {
            leastBeforeBend = price < leastBeforeBend ? price : leastBeforeBend;
            price += compute.bend(load);
        }
        for (Commodity member : task.members()) {
            price = withRoute(price, fromCopies[member.input()], member.kbps(), site, bound);
        }
        return task.outputKbps() > 0 ? withRoute(price, toResult, task.outputKbps(), site, bound) : price;
    }

    private double leastOfOutput(double kbps, int site) {
        return kbps > 0 ? toResult.leastPrice(site, kbps) : 0;
    }

    /** Puts a route's own price in place of its lower bound. */
    private static double withRoute(double price, PathTree tree, double kbps, int site, double bound) {
        if (price >= bound) {
            return price;
        }
        double rest = price - tree.leastPrice(site, kbps);
        double route = tree.price(site, kbps, bound - rest);
        // A search that stopped short has no route, so rounding must not bring its price under the bound.
        return route >= bound - rest && rest + route < bound ? bound : rest + route;
    }
}
