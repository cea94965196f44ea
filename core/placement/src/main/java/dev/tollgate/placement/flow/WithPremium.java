package dev.tollgate.placement.flow;

import dev.tollgate.placement.AvailableCapacity;
import dev.tollgate.placement.Costs;
import dev.tollgate.placement.Tariff;
import org.jspecify.annotations.Nullable;

/** Prices with a {@linkplain Tariff#premium premium} on top. */
record WithPremium(Costs prices, Costs premium) implements Costs {
    static Costs of(Costs prices, @Nullable Costs premium) {
        return premium == null ? prices : new WithPremium(prices, premium);
    }

    @Override
    public double cost(int resource, double amount) {
        return prices.cost(resource, amount) + premium.cost(resource, amount);
    }

    @Override
    public double usdWeight() {
        return prices.usdWeight();
    }

    @Override
    public @Nullable Costs following(AvailableCapacity other) {
        Costs moved = prices.following(other);
        return moved == null ? null : of(moved, premium.following(other));
    }
}
