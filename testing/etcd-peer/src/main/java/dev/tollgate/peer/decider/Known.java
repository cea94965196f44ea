package dev.tollgate.peer.decider;

import dev.tollgate.model.Decision;
import dev.tollgate.model.Lease;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryRecord;
import dev.tollgate.peer.store.IdState;
import org.jspecify.annotations.Nullable;

/**
 * A decided ID.
 *
 * @param query null if the ID was cancelled before a query came
 * @param version that of its key in etcd
 */
record Known(@Nullable Query query, Decision decision, IdState state, long version) {
    /** The holder's clock may run a little slow. */
    private static final double SAFE_SHARE = 0.997;

    QueryRecord record(long wallMs) {
        double remainingS = state.held() ? SAFE_SHARE * Math.max(0, state.deadlineMs() - wallMs) / 1000 : 0;
        return new QueryRecord(decision, state.lease() == null ? null : new Lease(state.lease(), remainingS));
    }
}
