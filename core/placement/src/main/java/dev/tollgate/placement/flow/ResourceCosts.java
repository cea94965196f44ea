package dev.tollgate.placement.flow;

import dev.tollgate.model.Site;
import dev.tollgate.placement.AvailableCapacity;
import dev.tollgate.placement.Costs;

/** The prices and loads of one search. A resource is looked up only when the search first comes to it. */
final class ResourceCosts {
    /** Makes the shorter of two equally dear routes win. */
    private static final double COST_OF_A_HOP = 1e-9;

    private final FlowNetwork network;
    private final Curve[] curves;
    /** By site. */
    private final long[] checkedIn;

    private final boolean[] up;
    private final Curve[] loaded;
    private int loadedCount;
    private boolean pricesHaveMoved;
    private long search;
    private long routeVersion;

    private AvailableCapacity room;
    private Costs costs = Bill.UNWEIGHTED;
    private double totalKbps;
    private double totalMillicores;
    private double billPerKbps;
    private double budgetPerKbps;
    private double hopPrice;
    private double negligible;
    private double penalty;
    private double dearestCost;

    ResourceCosts(FlowNetwork network) {
        this.network = network;
        room = FreeCapacities.asBuilt(network.estate);
        curves = new Curve[network.budget + 1];
        for (int resource = 0; resource < curves.length; resource++) {
            curves[resource] = new Curve(this, resource, resource == network.budget || network.isLink(resource));
        }
        checkedIn = new long[network.sites];
        up = new boolean[network.sites];
        loaded = new Curve[curves.length];
    }

    /** Starts a search in which each unit of overflow costs the penalty. */
    void open(FlowDemand demand, AvailableCapacity room, Costs costs, double penalty) {
        this.room = room;
        this.costs = costs;
        this.penalty = penalty;
        totalKbps = demand.totalKbps;
        totalMillicores = demand.totalMillicores;
        billPerKbps = costs.usdWeight() * demand.gbPerKbps;
        budgetPerKbps = demand.budgetPartsPerUsd * demand.gbPerKbps;
        dearestCost = 0;
        hopPrice = COST_OF_A_HOP / Math.max(totalKbps, 1);
        negligible = costs.negligible();
        loadedCount = 0;
        pricesHaveMoved = false;
        search++;
        routeVersion++;
        curves[network.budget].openedIn = search;
        curves[network.budget].open(demand.budgetParts, 0, 0, 0, 0);
    }

    Curve curve(int resource) {
        Curve curve = curves[resource];
        if (curve.openedIn != search) {
            openCurve(curve);
        }
        return curve;
    }

    /** The price of one more kbit/s, with what it takes of the budget. */
    double linkPrice(Curve link) {
        return budgetPerKbps == 0
                ? link.price
                : link.price + curves[network.budget].price * budgetPerKbps * network.usdPerGb[link.resource];
    }

    /** What one kbit/s costs at least, on a route with that bill. */
    double billOf(double usdPerGb) {
        return billPerKbps * usdPerGb;
    }

    boolean isUp(int site) {
        if (checkedIn[site] != search) {
            checkedIn[site] = search;
            up[site] = room.reachable(network.compute[site]);
        }
        return up[site];
    }

    boolean takesWork(int site) {
        return network.states[site] == Site.State.ACTIVE && isUp(site);
    }

    /** It changes whenever the price of a route may have. */
    long routeVersion() {
        return routeVersion;
    }

    void setPrice(Curve curve, double price) {
        if (curve.price != price) {
            routeVersion += curve.affectsRoutes ? 1 : 0;
            pricesHaveMoved = true;
            curve.price = price;
        }
    }

    /** Whether any has changed since the search began. */
    boolean pricesHaveMoved() {
        return pricesHaveMoved;
    }

    void noteLoaded(Curve curve) {
        if (!curve.loaded) {
            curve.loaded = true;
            loaded[loadedCount++] = curve;
        }
    }

    /** Puts the whole of an input on the resources of a column. */
    void load(Column column) {
        for (int entry = 0; entry < column.resources.length; entry++) {
            Curve curve = curve(column.resources[entry]);
            noteLoaded(curve);
            curve.load += column.amounts[entry];
            while (curve.load > curve.end(curve.segment)) {
                curve.segment++;
            }
            setPrice(curve, curve.slope(curve.segment));
        }
    }

    void unloadAll() {
        for (int index = 0; index < loadedCount; index++) {
            Curve curve = loaded[index];
            setPrice(curve, curve.slope(0));
            curve.unload();
        }
        loadedCount = 0;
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
        for (int index = 0; index < loadedCount; index++) {
            Curve curve = loaded[index];
            cost += curve.costOf(overflows(curve) ? curve.load : Math.min(curve.load, curve.free));
        }
        return cost;
    }

    boolean fits() {
        for (int index = 0; index < loadedCount; index++) {
            Curve curve = loaded[index];
            if (overflows(curve)) {
                return false;
            }
        }
        return true;
    }

    Costs costs() {
        return costs;
    }

    double negligible() {
        return negligible;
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
    private static boolean overflows(Curve curve) {
        return Curve.overflows(curve.load - 1e-6, curve.free);
    }

    private void openCurve(Curve curve) {
        int resource = curve.resource;
        curve.openedIn = search;
        double free = (double) room.free(resource);
        double capacity = costs instanceof Bill ? 0 : (double) room.capacity(resource);
        double headroom = capacity == 0 ? 0 : capacity - (double) room.used(resource);
        if (curve.affectsRoutes) {
            curve.reachable = room.reachable(resource) && isUp(network.from[resource]) && isUp(network.to[resource]);
            curve.open(free, capacity, headroom, totalKbps, billOf(network.usdPerGb[resource]) + hopPrice);
        } else {
            curve.open(free, capacity, headroom, totalMillicores, 0);
        }
    }
}
