package dev.tollgate.placement.flow;

import dev.tollgate.placement.AvailableCapacity;
import dev.tollgate.placement.Costs;
import java.util.ArrayList;
import java.util.List;

/** The prices and loads of one search. A resource is looked up only when the search first comes to it. */
final class ResourceCosts {
    /** Makes the shorter of two equally dear routes win. */
    private static final double COST_OF_A_HOP = 1e-9;

    private final FlowNetwork network;
    private final Curve[] curves;
    private final long[] openedIn;
    private final long[] checkedIn;
    private final boolean[] reachable;
    private final List<Curve> loaded = new ArrayList<>();
    private long search;
    private long routeVersion;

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
        room = FreeCapacities.asBuilt(network.estate);
        curves = new Curve[network.budget + 1];
        for (int resource = 0; resource < curves.length; resource++) {
            curves[resource] = new Curve(this, resource, resource == network.budget || network.isLink(resource));
        }
        openedIn = new long[curves.length];
        checkedIn = new long[curves.length];
        reachable = new boolean[curves.length];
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
        search++;
        routeVersion++;
        openedIn[network.budget] = search;
        curves[network.budget].open(demand.budgetParts, 0, 0, 0, 0);
    }

    Curve curve(int resource) {
        Curve curve = curves[resource];
        if (openedIn[resource] != search) {
            openCurve(curve);
        }
        return curve;
    }

    /** The price of one more kbit/s, with what it takes of the budget. */
    double linkPrice(int link) {
        double price = curve(link).price;
        return budgetPerKbps == 0
                ? price
                : price + curves[network.budget].price * budgetPerKbps * network.usdPerGb[link];
    }

    /** What a link costs at least, which is known without looking up its price. */
    double leastLinkPrice(int link) {
        return billPerKbps * network.usdPerGb[link];
    }

    boolean isReachable(int resource) {
        if (checkedIn[resource] != search) {
            checkedIn[resource] = search;
            reachable[resource] = room.reachable(resource);
        }
        return reachable[resource];
    }

    boolean isUp(int site) {
        return isReachable(network.compute[site]);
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

    private void openCurve(Curve curve) {
        int resource = curve.resource;
        openedIn[resource] = search;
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
    }
}
