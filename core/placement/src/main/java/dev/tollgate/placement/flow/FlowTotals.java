package dev.tollgate.placement.flow;

import dev.tollgate.model.Amounts;
import dev.tollgate.placement.AvailableCapacity;
import dev.tollgate.placement.Costs;
import java.util.Arrays;
import java.util.List;

/** What some parts take of each resource, summed afresh from their shares. */
final class FlowTotals {
    private final double[] amounts;
    private final boolean[] listed;
    private final int[] resources;
    private int size;
    private double usd;

    FlowTotals(FlowNetwork network) {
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
        for (int entry = 0; entry <= column.routeLinks + column.resultLinks; entry++) {
            if (column.amounts[entry] > 0) {
                add(column.resources[entry], share * column.amounts[entry]);
            }
        }
    }

    /** Returns the change in the true cost, which is infinite if a resource overflows. */
    double addAndPrice(Column column, double share, Costs costs, AvailableCapacity room) {
        usd += share * column.usd;
        double change = costs.usdWeight() * share * column.usd;
        for (int entry = 0; entry <= column.routeLinks + column.resultLinks; entry++) {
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

    private void add(int resource, double amount) {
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

    long whole(int resource) {
        return Amounts.roundedUp(amounts[resource]);
    }

    double usd() {
        return usd;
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
