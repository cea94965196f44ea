package dev.tollgate.ledger;

import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import org.jspecify.annotations.Nullable;

/**
 * A running query's planned bill, and the lease time over which its data moves at the reserved rate. A stored format.
 *
 * @param microUsd all of it is paid, by this query or by those that it replaced
 */
public record Transfer(long microUsd, long fromMs, long lengthMs) {
    /** Null if it costs nothing. */
    static @Nullable Transfer of(Query query, Placement placement, long clockMs) {
        long bill = TenantClaims.microUsd(placement);
        return bill == 0 ? null : new Transfer(bill, clockMs, Math.max(1, (long) (query.durationS() * 1000)));
    }

    /** What was paid for data that cannot have moved yet. A replacement is not billed for that again. */
    public long unspentAt(long clockMs) {
        return (long) (microUsd * Math.max(0, 1 - (double) (clockMs - fromMs) / lengthMs));
    }
}
