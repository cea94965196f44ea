package dev.tollgate.admission.scheduling;

import dev.tollgate.ledger.Claims;
import dev.tollgate.model.Decision;
import dev.tollgate.placement.Verdict;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A planner's verdict, and all that it would take.
 *
 * @param claims none for a refusal
 * @param guaranteed by site, the millicores that come out of the tenant's guarantees, if any do
 * @param shrinks whether it only keeps a part of the replaced query's claims
 */
public record Plan(Verdict verdict, Claims claims, @Nullable Map<String, Long> guaranteed, boolean shrinks) {
    static Plan refusing(Decision.Rejection refusal) {
        return new Plan(new Verdict.Refuse(refusal), Claims.NONE, null, false);
    }
}
