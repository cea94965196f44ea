package dev.tollgate.placement.flow;

import dev.tollgate.placement.AvailableCapacity;
import dev.tollgate.placement.Costs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The prices and loads of one search. A resource is looked up only when the search first comes to it. */
final class ResourceCosts {
    /** Makes the shorter of two equally dear routes win. */
    private static final double COST_OF_A_HOP = 1e-9;

    private static final byte UNKNOWN = 0;
    private static final byte UP = 1;
    private static final byte DOWN = 2;

    private final FlowNetwork network;
    /** Curves are dealt out in the order in which they are needed, so that every plan uses the same few cache lines. */
    private Curve[] curves = {};

    private int opened;
    /** By resource: one more than the place of its curve, or 0. */
    private final int[] places;
    /** By resource, a copy of its curve's price, or NaN. A search for routes reads nothing else of most links. */
    private final double[] prices;
    /** By site. */
    private final byte[] health;

    private final Scope checked;
    private final List<Curve> loaded = new ArrayList<>();
    private long unreachableMet;
    private long routeVersion;

    private Scope scope;
    private AvailableCapacity room;
    private Costs costs = Bill.UNWEIGHTED;
    private double totalKbps;
    private double totalMillicores;
    private double[] totalNamed = NamedAmounts.NONE;
    private double billPerKbps;
    private double budgetPerKbps;
    private double penalty;
    private double dearestCost;

    ResourceCosts(FlowNetwork network) {
        this.network = network;
        scope = network.whole;
        room = FreeCapacities.asBuilt(network.estate);
        places = new int[network.budget + 1];
        prices = new double[network.budget + 1];
        Arrays.fill(prices, Double.NaN);
        health = new byte[network.sites];
        checked = new Scope(network.sites);
    }

    /** Searches that are opened from now on come only to those sites. */
    void keepWithin(Scope sites) {
        scope = sites;
    }

    /** Starts a search in which each unit of overflow costs the penalty. */
    void open(FlowDemand demand, AvailableCapacity room, Costs costs, double penalty) {
        this.room = room;
        this.costs = costs;
        this.penalty = penalty;
        totalKbps = demand.totalKbps;
        totalMillicores = demand.totalMillicores;
        totalNamed = demand.totalNamed;
        billPerKbps = costs.usdWeight() * demand.gbPerKbps;
        budgetPerKbps = demand.budgetPartsPerUsd * demand.gbPerKbps;
        dearestCost = 0;
        loaded.clear();
        forgetResources();
        routeVersion++;
        nextCurve(network.budget).open(demand.budgetParts, 0, 0, 0, 0);
        prices[network.budget] = curve(network.budget).price;
    }

    Curve curve(int resource) {
        return places[resource] == 0 ? openCurve(resource) : curves[places[resource] - 1];
    }

    /** The price of one more kbit/s, with what it takes of the budget. It is infinite if the link cannot be used. */
    double linkPrice(int link) {
        double price = prices[link];
        if (Double.isNaN(price)) {
            price = isUsable(link) ? openCurve(link).price : Double.POSITIVE_INFINITY;
        }
        return budgetPerKbps == 0 ? price : price + prices[network.budget] * budgetPerKbps * network.usdPerGb[link];
    }

    /** What a link costs at least, which is known without looking up its price. */
    double leastLinkPrice(int link) {
        return billPerKbps * network.usdPerGb[link];
    }

    /** Whether the link and both of its ends answer. */
    boolean isUsable(int link) {
        return isUp(network.from[link]) && isUp(network.to[link]) && isReachable(link);
    }

    boolean isUp(int site) {
        if (health[site] == UNKNOWN) {
            checked.add(site);
            health[site] = isReachable(network.compute[site]) ? UP : DOWN;
        }
        return health[site] == UP;
    }

    /** A count that grows whenever a search comes to something unreachable. */
    long unreachableMet() {
        return unreachableMet;
    }

    boolean takesWork(int site) {
        return network.takesWork(site, room) && isUp(site);
    }

    /** It changes whenever the price of a route may have. */
    long routeVersion() {
        return routeVersion;
    }

    /** For a change of loads that leaves the prices as they were. */
    void forgetRoutes() {
        routeVersion++;
    }

    List<Curve> loaded() {
        return loaded;
    }

    void setPrice(Curve curve, double price) {
        if (curve.affectsRoutes && curve.price != price) {
            routeVersion++;
        }
        curve.price = price;
        prices[curve.resource] = price;
    }

    void noteLoaded(Curve curve) {
        if (!curve.loaded) {
            curve.loaded = true;
            loaded.add(curve);
        }
    }

    /** Puts the whole of an input on the resources of a column. */
    void load(Column column) {
        load(column, 1);
    }

    void load(Column column, double share) {
        for (int entry = 0; entry < column.resources.length; entry++) {
            Curve curve = curve(column.resources[entry]);
            noteLoaded(curve);
            curve.load += share * column.amounts[entry];
            while (curve.load > curve.end(curve.segment)) {
                curve.segment++;
            }
            setPrice(curve, curve.slope(curve.segment));
        }
    }

    void unloadAll() {
        for (Curve curve : loaded) {
            setPrice(curve, curve.slope(0));
            curve.unload();
        }
        loaded.clear();
    }

    double priceOf(Column column) {
        double price = 0;
        for (int entry = 0; entry < column.resources.length; entry++) {
            price += column.amounts[entry] * curve(column.resources[entry]).price;
        }
        return price;
    }

    /** The cost of the present loads, with the penalty for what overflows. */
    double totalCost() {
        double cost = 0;
        for (Curve curve : loaded) {
            cost += curve.costOf(overflows(curve) ? curve.load : Math.min(curve.load, curve.free));
        }
        return cost;
    }

    boolean fits() {
        for (Curve curve : loaded) {
            if (overflows(curve)) {
                return false;
            }
        }
        return true;
    }

    Scope scope() {
        return scope;
    }

    Costs costs() {
        return costs;
    }

    double penalty() {
        return penalty;
    }

    void noteCost(double cost) {
        dearestCost = Math.max(dearestCost, cost);
    }

    /** The most that the query could pay for any one resource that the search has seen. */
    double dearestCost() {
        return dearestCost;
    }

    /** Steps leave a trace of load on a resource that they have emptied. */
    static boolean overflows(Curve curve) {
        return Curve.overflows(curve.load - 1e-6, curve.free);
    }

    private boolean isReachable(int resource) {
        boolean reachable = room.reachable(resource);
        unreachableMet += reachable ? 0 : 1;
        return reachable;
    }

    private void forgetResources() {
        while (opened > 0) {
            int resource = curves[--opened].resource;
            places[resource] = 0;
            prices[resource] = Double.NaN;
        }
        for (int place = 0; place < checked.size(); place++) {
            health[checked.siteAt(place)] = UNKNOWN;
        }
        checked.clear();
    }

    private Curve nextCurve(int resource) {
        if (opened == curves.length) {
            Curve[] more = Arrays.copyOf(curves, 2 * opened + 16);
            for (int place = opened; place < more.length; place++) {
                more[place] = new Curve(this);
            }
            curves = more;
        }
        Curve curve = curves[opened++];
        places[resource] = opened;
        curve.assign(resource, resource == network.budget || network.isLink(resource));
        return curve;
    }

    private Curve openCurve(int resource) {
        Curve curve = nextCurve(resource);
        long capacity = room.capacity(resource);
        long headroom = capacity - room.used(resource);
        if (curve.affectsRoutes) {
            double flatPrice = billPerKbps * network.usdPerGb[resource] + COST_OF_A_HOP / Math.max(totalKbps, 1);
            curve.open((double) room.free(resource), (double) capacity, (double) headroom, totalKbps, flatPrice);
        } else {
            int kind = network.kindOf[resource];
            double demand = kind < 0 ? totalMillicores : totalNamed[kind];
            curve.open((double) room.free(resource), (double) capacity, (double) headroom, demand, 0);
        }
        prices[resource] = curve.price;
        return curve;
    }
}
