package dev.tollgate.ledger;

import dev.tollgate.model.Amounts;
import dev.tollgate.model.CoreHours;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Guarantees;
import dev.tollgate.model.KeptCores;
import dev.tollgate.model.NamedResources;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.model.Tenant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What an admission takes of sites' pools and of its tenant's budgets. The leader and the ledger both count by it. */
public final class TenantClaims {
    private TenantClaims() {}

    /**
     * Each core at a site with {@link Guarantees} comes out of one of its pools.
     *
     * @param guaranteed by {@link #poolKey}, how many millicores the leader chose to draw from each guarantee
     */
    public static Claims ofPools(
            Estate estate, Tenant tenant, Placement placement, @Nullable Map<String, Long> guaranteed) {
        Claims claims = Claims.NONE;
        if (!estate.hasGuarantees()) {
            return claims;
        }
        for (Map.Entry<String, Long> cores : placement.reserved().millicores().entrySet()) {
            String site = cores.getKey();
            if (estate.hasGuarantees(site)) {
                long left = cores.getValue();
                for (String pool : tenant.poolsAt(site)) {
                    long chosen = guaranteed == null ? 0 : guaranteed.getOrDefault(poolKey(tenant, site, pool), 0L);
                    long drawn = Math.max(0, Math.min(left, chosen));
                    claims = claims.plus(claim(estate, pool, drawn));
                    left -= drawn;
                }
                claims = claims.plus(claim(estate, Guarantees.sharedPool(site), left));
            }
        }
        return claims;
    }

    /**
     * The query's cores at full speed come out of what is kept for its levels, and otherwise out of the rest of each quota.
     *
     * @param chosen by the resource's name, how many millicores the leader chose to draw from each that is kept
     */
    public static Claims ofKeptCores(
            Estate estate, Query query, Placement placement, @Nullable Map<String, Long> chosen) {
        List<String> quotas = estate.keptCoresOf(estate.tenants().of(query.tenant()));
        Claims claims = Claims.NONE;
        long left = quotas.isEmpty() ? 0 : millicores(query, placement);
        for (String quota : quotas) {
            boolean kept = KeptCores.isKept(quota);
            long amount =
                    kept ? Math.max(0, Math.min(left, chosen == null ? 0 : chosen.getOrDefault(quota, 0L))) : left;
            claims = claims.plus(claim(estate, quota, amount));
            left -= kept ? amount : 0;
        }
        return claims;
    }

    /**
     * What counts against a quota on cores, at full speed. Parts that hold whole GPUs cannot hold whole millicores too, and
     * their rounding up does not count.
     */
    public static long millicores(Query query, Placement placement) {
        return millicores(query, placement.needs(query));
    }

    static long millicores(Query query, Placement.Reserved needs) {
        long placed = Amounts.sum(needs.millicores());
        return NamedResources.areAskedBy(query) ? Math.min(placed, Amounts.roundedUp(query.cores() * 1000)) : placed;
    }

    /** The log names a tenant's own pool by its site, and an ancestor's by the pool's name. */
    public static String poolKey(Tenant tenant, String site, String pool) {
        return pool.equals(Guarantees.ownPool(site, tenant.name())) ? site : pool;
    }

    /** The planned bill, rounded up. */
    public static long microUsd(Placement placement) {
        return (long) Math.ceil(placement.usd() * 1e6);
    }

    /** All that an admission pays in advance, if it replaces no query. */
    public static Claims ofBudgets(Estate estate, Query query, Placement placement) {
        Tenant tenant = estate.tenants().of(query.tenant());
        return ofBill(estate, tenant, placement).plus(ofCoreHours(estate, tenant, CoreHours.planned(query, estate)));
    }

    /** On the budget of each of the tenant's levels that has one. */
    public static Claims ofCoreHours(Estate estate, Tenant tenant, long millicoreS) {
        return Claims.ofEach(estate.limitIndexesOf(tenant).coreHours(), millicoreS);
    }

    /** The names of the tenant's budgets of core-hours. */
    public static List<String> coreHourBudgets(Estate estate, String tenant) {
        return estate.limitIndexesOf(estate.tenants().of(tenant)).coreHourNames();
    }

    /** The planned bill, on each budget of each of the tenant's levels. */
    public static Claims ofBill(Estate estate, Tenant tenant, Placement placement) {
        return ofBill(estate, tenant, microUsd(placement));
    }

    public static Claims ofBill(Estate estate, Tenant tenant, long microUsd) {
        return Claims.ofEach(estate.limitIndexesOf(tenant).dollars(), microUsd);
    }

    private static Claims claim(Estate estate, String resource, long amount) {
        return Claims.of(estate.resourceIndex(resource), amount);
    }
}
