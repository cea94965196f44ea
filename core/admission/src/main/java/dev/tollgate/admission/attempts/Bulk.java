package dev.tollgate.admission.attempts;

import dev.tollgate.admission.state.Proposals;
import dev.tollgate.model.Footprint;
import dev.tollgate.model.Query;

/**
 * The sums over a query's inputs.
 *
 * @param weight in a batch for the log
 * @param footprint as {@link Footprint} counts it
 */
public record Bulk(double cores, int inputs, int weight, long footprint) {
    public static Bulk of(Query query) {
        long footprint = Footprint.of(query);
        return new Bulk(query.cores(), query.inputs().size(), Proposals.weight(query, footprint), footprint);
    }
}
