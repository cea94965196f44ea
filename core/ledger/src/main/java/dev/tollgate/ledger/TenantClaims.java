package dev.tollgate.ledger;

import dev.tollgate.model.BillingPeriod;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Guarantees;
import dev.tollgate.model.Placement;
import dev.tollgate.model.TenantLimit;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What an admission takes of sites' pools and of its tenant's budgets. The leader and the ledger both count by it. */
public final class TenantClaims {
    private TenantClaims() {}

    /**
     * Each core at a site with {@link Guarantees} comes out of one of its pools.
     *
     * @param guaranteed by site, how many millicores the leader chose to draw from the tenant's own pool
     */
    public static Claims ofPools(
            Estate estate, TenantLimit tenant, Placement placement, @Nullable Map<String, Long> guaranteed) {
        Claims claims = Claims.NONE;
        if (!estate.hasGuarantees()) {
            return claims;
        }
        for (Map.Entry<String, Long> cores : placement.reserved().millicores().entrySet()) {
            String site = cores.getKey();
            if (estate.hasGuarantees(site)) {
                long own = guaranteed == null || !tenant.guaranteedCores().containsKey(site)
                        ? 0
                        : Math.max(0, Math.min(cores.getValue(), guaranteed.getOrDefault(site, 0L)));
                claims = claims.plus(claim(estate, Guarantees.ownPool(site, tenant.name()), own))
                        .plus(claim(estate, Guarantees.sharedPool(site), cores.getValue() - own));
            }
        }
        return claims;
    }

    /** The planned bill, rounded up. */
    public static long microUsd(Placement placement) {
        return (long) Math.ceil(placement.usd() * 1e6);
    }

    /** The planned bill, on each budget that the tenant has. */
    public static Claims ofBill(Estate estate, TenantLimit tenant, Placement placement) {
        return ofBill(estate, tenant, microUsd(placement));
    }

    public static Claims ofBill(Estate estate, TenantLimit tenant, long microUsd) {
        Claims claims = Claims.NONE;
        if (tenant.maxDailyUsd() == null && tenant.maxMonthlyUsd() == null) {
            return claims;
        }
        for (BillingPeriod period : BillingPeriod.values()) {
            if (period.capOf(tenant) != null) {
                claims = claims.plus(claim(estate, period.budgetName(tenant.name()), microUsd));
            }
        }
        return claims;
    }

    private static Claims claim(Estate estate, String resource, long amount) {
        return Claims.of(estate.resourceIndex(resource), amount);
    }
}
