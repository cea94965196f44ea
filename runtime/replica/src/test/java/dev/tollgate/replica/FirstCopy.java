package dev.tollgate.replica;

import dev.tollgate.model.Decision;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.placement.Policy;
import dev.tollgate.placement.Verdict;
import dev.tollgate.pricing.baselines.FixedPricing;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** A policy with no prices: every query gets one millicore at its first copy. */
final class FirstCopy {
    static final Policy POLICY =
            FixedPricing.free(estate -> (query, value, room) -> new Verdict.Place(admission(query)));

    private FirstCopy() {}

    static Decision.Admission admission(Query query) {
        String site = query.inputs().get(0).sites().get(0);
        List<Placement.Part> parts = IntStream.range(0, query.inputs().size())
                .mapToObj(input -> new Placement.Part(input, 1, site, List.of(site), List.of(site)))
                .toList();
        Placement.Reserved reserved = new Placement.Reserved(Map.of(site, 1L), Map.of());
        return new Decision.Admission(query.id(), new Placement(parts, reserved, 0), 0, 1);
    }
}
