package dev.tollgate.server.http;

import dev.tollgate.admission.Request;
import dev.tollgate.admission.state.FairShare;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryId;
import dev.tollgate.server.routing.ClusterRouter;
import org.jspecify.annotations.Nullable;

/**
 * The requests that a node has passed on and not yet answered. Each kind has its own slots, so that neither waiting
 * queries, nor a flood of new ones or of unknown IDs, can cost anyone a lease. Tenants share each kind fairly.
 */
final class OpenRequests {
    /** A slot, which must be released once. */
    record Slot(FairShare pool, String tenant) {
        void release() {
            pool.giveBack(tenant, 1);
        }
    }

    private final FairShare waiting = FairShare.givingOneTenant(Limits.OPEN_OPS);
    private final FairShare prompt = FairShare.givingOneTenant(Limits.OPEN_OPS);
    private final FairShare leases = FairShare.givingOneTenant(Limits.OPEN_OPS);

    private final FairShare unknownLeases = FairShare.givingOneTenant(Limits.OPEN_OPS);

    /** Null if the tenant has had its share. A request with no query counts for the owner of its ID. */
    @Nullable
    Slot tryOpen(String id, Request request, ClusterRouter cluster) {
        Slot slot;
        if (request instanceof Request.Submit submit) {
            Query query = submit.query();
            slot = new Slot(
                    cluster.estate().rulesOf(query.tenant()).maxWaitS(query) > 0 ? waiting : prompt, query.tenant());
        } else if (request instanceof Request.Quote quote) {
            slot = new Slot(prompt, quote.query().tenant());
        } else {
            boolean isRead = request instanceof Request.Get get && !Boolean.TRUE.equals(get.peek());
            slot = new Slot(isRead ? prompt : cluster.knowsLeaseOf(id) ? leases : unknownLeases, QueryId.ownerOf(id));
        }
        return slot.pool.tryTake(slot.tenant, 1) ? slot : null;
    }
}
