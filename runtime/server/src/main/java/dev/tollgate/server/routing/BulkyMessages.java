package dev.tollgate.server.routing;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.admission.state.FairShare;
import dev.tollgate.model.Footprint;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryId;
import org.jspecify.annotations.Nullable;

/** Bounds the bytes of large requests or answers in queues that count only messages, and shares them fairly. */
final class BulkyMessages {
    static final Answer NO_ROOM = new Answer.Overloaded(
            "This tenant has its share of the large messages between nodes. The operation may have run.");

    private static final long ORDINARY_BYTES = 4 << 10;
    private static final long LISTED_ROW_BYTES = 1 << 10;
    private static final long TENANT_DAY_BYTES = 8 << 10;

    private final long most;
    private final FairShare shares;

    /** {@code most} is what a tenant that is alone can have. */
    BulkyMessages(long most) {
        this.most = most;
        shares = FairShare.givingOneTenant(most);
    }

    /** What gives the room back, to be run once, or null if there is none. */
    @Nullable
    Runnable take(Request request) {
        return take(request, footprint(request));
    }

    static boolean isBulky(Request request) {
        return footprint(request) > ORDINARY_BYTES;
    }

    private static long footprint(Request request) {
        if (request instanceof Request.RenewGroup renewal) {
            return renewal.round().bytes();
        }
        return request instanceof Request.Complete complete
                ? Footprint.of(complete.actual())
                : Footprint.of(queryOf(request));
    }

    @Nullable
    Runnable take(Request request, Envelope.Reply reply) {
        return take(request, reply.page() != null ? reply.page().length : footprint(reply.answer()));
    }

    private @Nullable Runnable take(Request request, long bytes) {
        if (bytes <= ORDINARY_BYTES) {
            return () -> {};
        }
        String holder = holderOf(request);
        long counted = Math.min(bytes, most / 2);
        return shares.tryTake(holder, counted) ? () -> shares.giveBack(holder, counted) : null;
    }

    static @Nullable Query queryOf(Request request) {
        return request instanceof Request.Submit submit
                ? submit.query()
                : request instanceof Request.Quote quote ? quote.query() : null;
    }

    /** Each kind of request counts apart, so that a tenant's reads leave room for its renewals. */
    private static String holderOf(Request request) {
        Query query = queryOf(request);
        String id = request instanceof Request.OfId about
                ? about.id()
                : request instanceof Request.ReadQuery read ? read.id() : "";
        return request.getClass().getSimpleName() + " " + (query != null ? query.tenant() : QueryId.ownerOf(id));
    }

    private static long footprint(Answer answer) {
        if (answer instanceof Answer.Recorded recorded) {
            return Footprint.of(recorded.record().decision());
        } else if (answer instanceof Answer.Conflict conflict) {
            return Footprint.of(conflict.record().decision());
        } else if (answer instanceof Answer.GroupRenewed renewed) {
            return renewed.renewal().bytes();
        } else if (answer instanceof Answer.Quoted quoted) {
            return Footprint.of(quoted.decision());
        } else if (answer instanceof Answer.Asked asked) {
            return Footprint.of(asked.query());
        } else if (answer instanceof Answer.Listed listed) {
            return LISTED_ROW_BYTES * listed.items().size();
        }
        return answer instanceof Answer.Day day
                ? TENANT_DAY_BYTES * day.view().tenants().size()
                : 0;
    }
}
