package dev.tollgate.placement.flow;

import dev.tollgate.model.Estate;
import dev.tollgate.placement.AvailableCapacity;
import dev.tollgate.placement.Costs;
import org.jspecify.annotations.Nullable;

/** The cheapest routes at the prices of one moment, which it copies. */
final class PricedRoutes {
    /** A resource is priced by what this share of it costs. */
    private static final double PROBE = 0.01;
    /** The length of what is full or down. It is finite, so that a route is known for when there is room again. */
    private static final double BLOCKED = 1e3;
    /** Makes the shorter of two free routes win. */
    private static final double HOP = 1e-18;
    /** A route outlasts the rents that it was chosen by, but not its bill, so the bill counts so many times. */
    private static final double BILL_WEIGHT = 2;

    // Work is classed by its millicores for each kbit/s, in powers of two.
    private static final int LOWEST_EXPONENT = -20;
    private static final int CLASSES = 32;

    /** By link, the price of one kbit/s. */
    final double[] lengths;

    final RouteTrees towardSites;
    private final RouteTrees towardCores;
    private final RouteTrees towardCoresAndResources;

    /** @param earlier if given, its trees toward sites are kept */
    PricedRoutes(
            FlowNetwork network,
            AvailableCapacity room,
            Costs costs,
            double durationS,
            @Nullable PricedRoutes earlier) {
        double[] lengths = new double[network.budget];
        double[] sitePrices = new double[network.sites];
        double billPerKbps = BILL_WEIGHT * costs.usdWeight() * durationS / FlowDemand.KBIT_PER_GB;
        for (int site = 0; site < network.sites; site++) {
            int compute = network.compute[site];
            sitePrices[site] = network.takesWork(site, room) ? price(compute, room, costs) : BLOCKED;
            for (int link : network.linksInto[site]) {
                double rent = room.reachable(compute) ? price(link, room, costs) : BLOCKED;
                lengths[link] = HOP + billPerKbps * network.usdPerGb[link] + rent;
            }
        }
        this.lengths = lengths;
        towardSites = earlier == null ? RouteTrees.towardSites(network, lengths) : earlier.towardSites;
        towardCores = towardCheapest(sitePrices, network, lengths);
        towardCoresAndResources = network.sitesWith.length == 0
                ? towardCores
                : towardCheapest(plusResources(sitePrices, network, room, costs), network, lengths);
    }

    private static RouteTrees towardCheapest(double[] sitePrices, FlowNetwork network, double[] lengths) {
        return new RouteTrees(
                CLASSES,
                number -> RouteTree.towardCheapest(
                        sitePrices, Math.scalb(1.0, LOWEST_EXPONENT + number), network, lengths));
    }

    /** Each millicore comes with as much of a named resource as the site has for one. Not all work needs each, so none blocks a site. */
    private static double[] plusResources(
            double[] sitePrices, FlowNetwork network, AvailableCapacity room, Costs costs) {
        double[] prices = sitePrices.clone();
        for (int site = 0; site < network.sites; site++) {
            double millicores = PROBE * (double) room.capacity(network.compute[site]);
            for (int stock : network.named[site]) {
                if (stock != Estate.NONE && millicores > 0 && room.capacity(stock) > 0) {
                    prices[site] += costs.cost(stock, PROBE * (double) room.capacity(stock)) / millicores;
                }
            }
        }
        return prices;
    }

    /** The routes to wherever it is cheapest to run such work, the way there included. */
    RouteTree towardCores(double millicoresPerKbps, boolean withResources) {
        int number = Math.getExponent(millicoresPerKbps * Math.sqrt(2)) - LOWEST_EXPONENT;
        return (withResources ? towardCoresAndResources : towardCores).get(Math.max(0, Math.min(CLASSES - 1, number)));
    }

    /** Of one unit. Where less than the probe is free, the price rises in proportion. */
    private static double price(int resource, AvailableCapacity room, Costs costs) {
        double probe = PROBE * (double) room.capacity(resource);
        double amount = Math.min(probe, (double) room.free(resource));
        return amount > 0 && room.reachable(resource)
                ? costs.cost(resource, amount) / amount * (probe / amount)
                : BLOCKED;
    }
}
