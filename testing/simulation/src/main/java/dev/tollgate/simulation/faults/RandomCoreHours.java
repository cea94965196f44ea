package dev.tollgate.simulation.faults;

import dev.tollgate.model.CoreHours;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.model.Topology;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Gives tenants daily budgets of core-hours that a few queries use up. It has dice of its own. */
final class RandomCoreHours {
    private final FaultDice dice;

    private RandomCoreHours(FaultDice dice) {
        this.dice = dice;
    }

    static @Nullable RandomCoreHours of(long seed) {
        return RandomTours.areIn(seed) ? new RandomCoreHours(new FaultDice(Long.rotateLeft(seed, 40))) : null;
    }

    /** Whether it is one that was drawn here, and not by a script. */
    static boolean isBudget(String resource) {
        return CoreHours.isBudget(resource) && !resource.endsWith(CoreHours.budgetName(CoreHoursAreCharged.TENANT));
    }

    /** Draws some afresh, so an edit also adds, lifts, raises and lowers the budgets of running queries. */
    Topology addTo(Topology plain) {
        List<TenantLimit> tenants = new ArrayList<>(plain.tenants());
        if (tenants.stream().noneMatch(tenant -> tenant.name().equals("red"))) {
            tenants.add(TenantLimit.named("red").build());
        }
        return plain.withTenants(tenants.stream().map(this::withBudget).toList());
    }

    private TenantLimit withBudget(TenantLimit tenant) {
        if (tenant.name().equals(RandomEstate.UNLIMITED_TENANT)
                || (tenant.maxDailyCoreHours() != null && dice.chance(0.5))) {
            return tenant;
        }
        return tenant.toBuilder()
                .maxDailyCoreHours(dice.chance(0.6) ? dice.scale(20, 2000) / 3600 : null)
                .build();
    }
}
