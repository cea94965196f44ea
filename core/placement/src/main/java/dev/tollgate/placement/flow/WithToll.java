package dev.tollgate.placement.flow;

import dev.tollgate.placement.Costs;

/** Prices with a toll on top. */
record WithToll(Costs prices, Costs toll) implements Costs {
    @Override
    public double cost(int resource, double amount) {
        return prices.cost(resource, amount) + toll.cost(resource, amount);
    }

    @Override
    public double usdWeight() {
        return prices.usdWeight();
    }
}
