package dev.tollgate.placement.flow;

/** One way to run the whole of one input: a route from a copy, a site, and a route for the output. */
final class Column {
    final int input;
    final int site;
    /** The route's links, the site's compute, the output's links, the site's named resources, and last the budget if there is one. */
    final int[] resources;

    final double[] amounts;
    final int routeLinks;
    final int resultLinks;

    /** How many of the entries a placement reserves, which is all but the budget. */
    final int reserved;

    final double usd;

    /** The share of the input that runs this way, and how fast that changes in the step that is being taken. */
    double share;

    double rate;
    boolean basic;

    Column(FlowNetwork network, FlowDemand demand, Commodity commodity, int site, int[] route, int[] resultRoute) {
        this.site = site;
        input = commodity.input();
        routeLinks = route.length;
        resultLinks = resultRoute.length;
        double[] named = commodity.named();
        reserved = routeLinks + 1 + resultLinks + NamedAmounts.countAsked(named);
        resources = new int[reserved + (demand.hasBudget() ? 1 : 0)];
        amounts = new double[resources.length];
        resources[routeLinks] = network.compute[site];
        amounts[routeLinks] = commodity.millicores();
        for (int kind = 0, entry = routeLinks + 1 + resultLinks; kind < named.length; kind++) {
            if (named[kind] > 0) {
                resources[entry] = network.named[site][kind];
                amounts[entry++] = named[kind];
            }
        }
        usd = demand.gbPerKbps
                * (carry(network, route, 0, commodity.kbps())
                        + carry(network, resultRoute, routeLinks + 1, commodity.outputKbps()));
        if (demand.hasBudget()) {
            resources[resources.length - 1] = network.budget;
            amounts[resources.length - 1] = usd * demand.budgetPartsPerUsd;
        }
    }

    /** Whether the entry is the site's compute or one of its named resources. */
    boolean isAtSite(int entry) {
        return entry == routeLinks || (entry > routeLinks + resultLinks && entry < reserved);
    }

    private double carry(FlowNetwork network, int[] links, int offset, double kbps) {
        double usdPerGb = 0;
        for (int hop = 0; hop < links.length; hop++) {
            resources[offset + hop] = links[hop];
            amounts[offset + hop] = kbps;
            usdPerGb += network.usdPerGb[links[hop]];
        }
        return usdPerGb * kbps;
    }
}
