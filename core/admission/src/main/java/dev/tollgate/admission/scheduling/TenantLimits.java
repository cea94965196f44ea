package dev.tollgate.admission.scheduling;

import dev.tollgate.admission.state.ResourceState;
import dev.tollgate.admission.state.Room;
import dev.tollgate.model.LimitIndexes;
import dev.tollgate.model.Tenant;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToLongFunction;

/** The limits of a tenant's levels whose use depends on the placement: bandwidth quotas and budgets. */
record TenantLimits(List<ResourceState> bandwidth, List<ResourceState> budgets) {
    static final TenantLimits NONE = new TenantLimits(List.of(), List.of());

    static TenantLimits of(Tenant tenant, Room room) {
        LimitIndexes limits = room.estate().limitIndexesOf(tenant);
        return new TenantLimits(statesOf(limits.bandwidth(), room), statesOf(limits.dollars(), room));
    }

    private static List<ResourceState> statesOf(int[] resources, Room room) {
        ResourceState[] states = new ResourceState[resources.length];
        Arrays.setAll(states, place -> room.get(resources[place]));
        return Arrays.asList(states);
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
