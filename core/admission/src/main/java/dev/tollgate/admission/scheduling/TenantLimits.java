package dev.tollgate.admission.scheduling;

import dev.tollgate.admission.state.ResourceState;
import dev.tollgate.admission.state.Room;
import dev.tollgate.model.BillingPeriod;
import dev.tollgate.model.Resource;
import dev.tollgate.model.Tenant;
import dev.tollgate.model.TenantLimit;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;

/** The limits of a tenant's levels whose use depends on the placement: bandwidth quotas and budgets. */
record TenantLimits(List<ResourceState> bandwidth, List<ResourceState> budgets) {
    static TenantLimits of(Tenant tenant, Room room) {
        List<ResourceState> bandwidth = new ArrayList<>();
        List<ResourceState> budgets = new ArrayList<>();
        for (TenantLimit level : tenant.levels()) {
            if (level.maxGbps() != null) {
                bandwidth.add(room.named(Resource.bandwidthQuotaName(level.name())));
            }
            for (BillingPeriod period : BillingPeriod.values()) {
                if (period.capOf(level) != null) {
                    budgets.add(room.named(period.budgetName(level.name())));
                }
            }
        }
        return new TenantLimits(bandwidth, budgets);
    }

    boolean isEmpty() {
        return bandwidth.isEmpty() && budgets.isEmpty();
    }

    long kbps(ToLongFunction<ResourceState> measure) {
        return least(bandwidth, measure);
    }

    long microUsd(ToLongFunction<ResourceState> measure) {
        return least(budgets, measure);
    }

    private static long least(List<ResourceState> limits, ToLongFunction<ResourceState> measure) {
        long least = Long.MAX_VALUE;
        for (ResourceState limit : limits) {
            least = Math.min(least, measure.applyAsLong(limit));
        }
        return least;
    }
}
