package dev.tollgate.placement.flow;

import dev.tollgate.model.Query;
import dev.tollgate.placement.AvailableCapacity;
import dev.tollgate.placement.Costs;
import dev.tollgate.placement.Tariff;

/** Prices that count only dollars. They are the same on an idle estate, so they refuse nothing that fits. */
public record Bill(double usdWeight) implements Costs, Tariff {
    public static final Bill UNWEIGHTED = new Bill(1);

    @Override
    public double cost(int resource, double amount) {
        return 0;
    }

    @Override
    public Costs present(Query query, AvailableCapacity room) {
        return this;
    }

    @Override
    public Costs idle(Query query, AvailableCapacity room) {
        return this;
    }
}
