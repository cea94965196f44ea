package dev.tollgate.admission.scheduling;

import dev.tollgate.admission.state.ResourceState;
import dev.tollgate.admission.state.Room;
import dev.tollgate.model.BillingPeriod;
import dev.tollgate.model.Resource;
import dev.tollgate.model.TenantLimit;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;

/** A tenant's limits whose use depends on the placement: its bandwidth quota and its budgets. */
record TenantLimits(List<ResourceState> bandwidth, List<ResourceState> budgets) {
    private static final TenantLimits NONE = new TenantLimits(List.of(), List.of());

    static TenantLimits of(TenantLimit tenant, Room room) {
        if (tenant.maxGbps() == null && tenant.maxDailyUsd() == null && tenant.maxMonthlyUsd() == null) {
            return NONE;
        }
        List<ResourceState> budgets = new ArrayList<>();
        for (BillingPeriod period : BillingPeriod.values()) {
            if (period.capOf(tenant) != null) {
                budgets.add(room.named(period.budgetName(tenant.name())));
            }
        }
        return new TenantLimits(
                tenant.maxGbps() == null ? List.of() : List.of(room.named(Resource.bandwidthQuotaName(tenant.name()))),
                budgets);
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
