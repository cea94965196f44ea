package dev.tollgate.admission;

import dev.tollgate.model.Decision;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.model.Reasons;
import dev.tollgate.placement.AvailableCapacity;
import dev.tollgate.placement.Policy;
import dev.tollgate.placement.Verdict;
import dev.tollgate.pricing.baselines.FixedPricing;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Free of charge, and runs a query's one input at its first copy that answers and has room. */
final class FirstCopyPricing {
    static final Policy POLICY = FixedPricing.free(estate -> (query, value, room) -> plan(estate, query, room));

    private FirstCopyPricing() {}

    private static Verdict plan(Estate estate, Query query, AvailableCapacity room) {
        long needed = (long) (query.cores() * 1000);
        String reason = Reasons.UNREACHABLE;
        List<Decision.Blocker> blockers = new ArrayList<>();
        for (String site : query.inputs().get(0).sites()) {
            int resource = estate.resourceIndex(site);
            if (room.reachable(resource) && room.free(resource) >= needed) {
                Placement.Part part = new Placement.Part(0, 1, site, List.of(site), List.of(site));
                Placement placement =
                        new Placement(List.of(part), new Placement.Reserved(Map.of(site, needed), Map.of()), 0);
                return new Verdict.Place(new Decision.Admission(query.id(), placement, 0, 1));
            }
            reason = room.reachable(resource) ? Reasons.NO_CAPACITY : reason;
            blockers.add(new Decision.Blocker(site, needed, room.free(resource)));
        }
        return new Verdict.Refuse(new Decision.Rejection(query.id(), reason, true, null, blockers, "No."));
    }
}
