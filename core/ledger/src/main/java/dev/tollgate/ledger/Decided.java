package dev.tollgate.ledger;

import dev.tollgate.model.Decision;
import dev.tollgate.model.Lease;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryRecord;
import org.jspecify.annotations.Nullable;

/**
 * What the history holds for one ID.
 *
 * @param query null if the ID was cancelled before a query came
 * @param ending how its lease ended; null while it is held, and for a rejection
 */
public record Decided(@Nullable Query query, Decision decision, Lease.@Nullable State ending) {
    /** Whether nothing about it can change any more. */
    public boolean settled() {
        return ending != null || decision instanceof Decision.Rejection;
    }

    /** The record of a settled ID. */
    public QueryRecord record() {
        if (!settled()) {
            throw new IllegalStateException("Only the ledger knows the lease of " + decision.id() + ".");
        }
        return new QueryRecord(decision, ending == null ? null : new Lease(ending, 0));
    }
}
