package dev.tollgate.admission.scheduling;

import dev.tollgate.admission.state.GuardedPricing;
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
        return checked(query, withinCaps(query, threshold, planner));
    }

    /** Adds what the planner does not see: quotas, and cells that do not answer. */
    private Plan checked(Query query, Plan draft) {
        Decision.Rejection refusal;
        if (draft.verdict() instanceof Verdict.Refuse refuse) {
            refusal = Refusals.blameSilentOwner(
                    query, Refusals.blameCoreQuota(query, refuse.rejection(), states), states);
        } else {
            refusal = Refusals.overQuota(query, draft.claims(), states);
        }
        return refusal == null ? draft : Plan.refusing(refusal);
    }

    private Plan withinCaps(Query query, double threshold, Planner planner) {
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
            return Plan.refusing(GuardedPricing.plannerFailed(query));
        }
        Map<String, Long> guaranteed = pools == null ? null : pools.drawnFromGuarantees(placement);
        return new Plan(
                verdict,
                claims.plus(TenantClaims.ofPools(estate, tenant, placement, guaranteed))
                        .plus(TenantClaims.ofBill(estate, tenant, placement)),
                guaranteed);
    }
}
