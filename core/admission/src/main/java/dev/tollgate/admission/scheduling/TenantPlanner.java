package dev.tollgate.admission.scheduling;

import dev.tollgate.admission.state.ResourceStates;
import dev.tollgate.ledger.Claims;
import dev.tollgate.ledger.TenantClaims;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.model.Reasons;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.placement.Planner;
import dev.tollgate.placement.Verdict;
import java.util.Map;

/** Plans a query within its tenant's caps, and around other tenants' guarantees. It only reads, so threads can share it. */
final class TenantPlanner {
    private final ResourceStates states;

    TenantPlanner(ResourceStates states) {
        this.states = states;
    }

    Plan plan(Query query, double threshold, Planner planner) {
        Estate estate = states.estate();
        TenantLimit tenant = estate.rulesOf(query.tenant());
        if (!tenant.allowsLease(query)) {
            return Plan.refusing(Refusals.leaseTooLong(query, tenant));
        }
        Query capped = tenant.capBill(query);
        SitePools pools = estate.hasGuarantees() ? new SitePools(states, tenant) : null;
        Verdict verdict = planner.plan(capped, threshold, pools == null ? states : pools);
        if (pools != null
                && !tenant.guaranteedCores().isEmpty()
                && verdict instanceof Verdict.Refuse refuse
                && refuse.rejection().reason().equals(Reasons.CONGESTED)
                && planner.plan(capped, threshold, pools.guaranteedOnly()) instanceof Verdict.Place guaranteed) {
            verdict = guaranteed;
        }
        if (verdict instanceof Verdict.Refuse refuse) {
            Decision.Rejection refusal = refuse.rejection();
            return Plan.refusing(capped.equals(query) ? refusal : Refusals.blameBillCap(refusal, tenant));
        }
        Placement placement = ((Verdict.Place) verdict).admission().placement();
        Claims claims = Claims.of(estate, query.tenant(), placement.reserved());
        if (claims == null) {
            return Plan.refusing(Refusals.plannerFailed(query));
        }
        Map<String, Long> guaranteed = pools == null ? null : pools.drawnFromGuarantees(placement);
        return new Plan(
                verdict,
                claims.plus(TenantClaims.ofPools(estate, tenant, placement, guaranteed))
                        .plus(TenantClaims.ofBill(estate, tenant, placement)),
                guaranteed);
    }
}
