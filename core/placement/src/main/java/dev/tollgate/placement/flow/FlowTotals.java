package dev.tollgate.placement.flow;

import dev.tollgate.placement.AvailableCapacity;
import dev.tollgate.placement.Costs;
import java.util.Arrays;
import java.util.List;

/** What some parts take of each resource, summed afresh from their shares. */
final class FlowTotals {
    private final FlowNetwork network;
    private final double[] amounts;
    private final boolean[] listed;
    private final int[] resources;
    private int size;
    private double usd;

    FlowTotals(FlowNetwork network) {
        this.network = network;
        amounts = new double[network.budget];
        listed = new boolean[network.budget];
        resources = new int[network.budget];
    }

    /** Forgets the parts that it held before. */
    FlowTotals of(List<Flow.Part> parts) {
        for (int index = 0; index < size; index++) {
            amounts[resources[index]] = 0;
            listed[resources[index]] = false;
        }
        size = 0;
        usd = 0;
        for (Flow.Part part : parts) {
            add(part.column(), part.share());
        }
        return this;
    }

    void add(Column column, double share) {
        usd += share * column.usd;
        for (int entry = 0; entry < column.reserved; entry++) {
            if (column.amounts[entry] > 0) {
                add(column.resources[entry], share * column.amounts[entry]);
            }
        }
    }

    /** Returns the change in the true cost, which is infinite if a resource overflows. */
    double addAndPrice(Column column, double share, Costs costs, AvailableCapacity room) {
        usd += share * column.usd;
        double change = costs.usdWeight() * share * column.usd;
        for (int entry = 0; entry < column.reserved; entry++) {
            int resource = column.resources[entry];
            if (column.amounts[entry] > 0) {
                double before = amounts[resource];
                add(resource, share * column.amounts[entry]);
                change += Curve.overflows(amounts[resource], (double) room.free(resource))
                        ? Double.POSITIVE_INFINITY
                        : costs.cost(resource, Math.max(0, amounts[resource]))
                                - costs.cost(resource, Math.max(0, before));
            }
        }
        return change;
    }

    void add(int resource, double amount) {
        amounts[resource] += amount;
        if (!listed[resource]) {
            listed[resource] = true;
            resources[size++] = resource;
        }
    }

    int[] resources() {
        return Arrays.copyOf(resources, size);
    }

    double amount(int resource) {
        return amounts[resource];
    }

    /** The amount, rounded up. The last digits of a product of decimals do not count. */
    long whole(int resource) {
        return (long) Math.ceil(amounts[resource] * (1 - 1e-14));
    }

    double usd() {
        return usd;
    }

    /** The bill as budgets count it: rounded up, but for the solver's own errors. */
    long microUsd() {
        return (long) Math.ceil(usd * 1e6 * (1 - 1e-11));
    }

    /** The bill, lowered where only its last digits would take it past {@link #microUsd}. */
    double billedUsd() {
        double billed = Math.min(usd, microUsd() / 1e6);
        return Math.ceil(billed * 1e6) > microUsd() ? Math.nextDown(billed) : billed;
    }

    /** On all links together, as a bandwidth quota counts it. */
    long kbps() {
        long kbps = 0;
        for (int index = 0; index < size; index++) {
            kbps += network.isLink(resources[index]) ? whole(resources[index]) : 0;
        }
        return kbps;
    }

    boolean fits(FlowDemand demand, AvailableCapacity room) {
        for (int index = 0; index < size; index++) {
            if (Curve.overflows(amounts[resources[index]], (double) room.free(resources[index]))) {
                return false;
            }
        }
        return isWithinBudget(demand);
    }

    boolean isWithinBudget(FlowDemand demand) {
        return !Curve.overflows(usd * demand.budgetPartsPerUsd, demand.budgetParts);
    }

    /** The true cost, on the curves themselves. */
    double cost(Costs costs) {
        double cost = costs.usdWeight() * usd;
        for (int index = 0; index < size; index++) {
            cost += costs.cost(resources[index], amounts[resources[index]]);
        }
        return cost;
    }
}
