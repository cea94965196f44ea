package dev.tollgate.admission.scheduling;

import dev.tollgate.admission.state.ResourceState;
import dev.tollgate.admission.state.ResourceStates;
import dev.tollgate.model.Guarantees;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Resource;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.placement.AvailableCapacity;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The room as one tenant may use it: what is guaranteed to others counts as taken. It serves one plan. */
final class SitePools implements AvailableCapacity {
    private static final long UNKNOWN = -1;

    /** A site that looks this many times larger, and empty, costs nothing. */
    private static final long VAST = 1000;

    private final ResourceStates states;
    private final TenantLimit tenant;
    private final long[] freeBySite;

    SitePools(ResourceStates states, TenantLimit tenant) {
        this.states = states;
        this.tenant = tenant;
        freeBySite = new long[states.estate().siteCount()];
        Arrays.fill(freeBySite, UNKNOWN);
    }

    /** A tenant uses its own pool first, which leaves the shared one to the others. Null if it draws nothing. */
    @Nullable
    Map<String, Long> drawnFromGuarantees(Placement placement) {
        Map<String, Long> drawn = new TreeMap<>();
        placement.reserved().millicores().forEach((site, millicores) -> {
            if (ownFree(site) > 0) {
                drawn.put(site, Math.min(millicores, ownFree(site)));
            }
        });
        return drawn.isEmpty() ? null : drawn;
    }

    /** Only the tenant's guaranteed cores, which have no price. Links are as they are. */
    AvailableCapacity guaranteedOnly() {
        return new AvailableCapacity() {
            @Override
            public long capacity(int resource) {
                return states.capacity(resource) * (isSite(resource) ? VAST : 1);
            }

            @Override
            public long used(int resource) {
                return isSite(resource) ? 0 : states.used(resource);
            }

            @Override
            public long free(int resource) {
                long free = states.free(resource);
                return isSite(resource)
                        ? Math.min(free, ownFree(states.get(resource).resource().name()))
                        : free;
            }

            @Override
            public boolean reachable(int resource) {
                return states.reachable(resource);
            }
        };
    }

    @Override
    public long capacity(int resource) {
        return states.capacity(resource);
    }

    @Override
    public long used(int resource) {
        return states.used(resource) + states.free(resource) - free(resource);
    }

    @Override
    public long ownUse(int resource) {
        return states.ownUse(resource) + states.free(resource) - free(resource);
    }

    @Override
    public long free(int resource) {
        Resource site = states.get(resource).resource();
        if (!isSite(resource) || states.estate().compute(site.from()) != resource) {
            return states.free(resource);
        }
        if (freeBySite[site.from()] == UNKNOWN) {
            freeBySite[site.from()] = states.estate().hasGuarantees(site.name())
                    ? states.named(Guarantees.sharedPool(site.name())).free() + ownFree(site.name())
                    : Long.MAX_VALUE;
        }
        return Math.min(states.free(resource), freeBySite[site.from()]);
    }

    @Override
    public boolean reachable(int resource) {
        return states.reachable(resource);
    }

    @Override
    public long setAside(int resource) {
        List<ResourceState> pools = states.poolsOf(states.get(resource));
        if (pools.isEmpty()) {
            return 0;
        }
        Resource site = states.get(resource).resource();
        long own = Math.round(tenant.guaranteedCores().getOrDefault(site.name(), 0.0) * 1e3);
        return Math.max(0, site.capacity() - pools.get(0).capacity() - own);
    }

    private long ownFree(String site) {
        return tenant.guaranteedCores().containsKey(site)
                ? states.named(Guarantees.ownPool(site, tenant.name())).free()
                : 0;
    }

    private boolean isSite(int resource) {
        return states.get(resource).resource().kind() == Resource.Kind.COMPUTE;
    }
}
