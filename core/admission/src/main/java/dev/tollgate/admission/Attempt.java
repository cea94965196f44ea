package dev.tollgate.admission;

import dev.tollgate.model.Decision;
import dev.tollgate.model.Query;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A query on its way to a decision. A retry under the same ID joins it. */
final class Attempt {
    /** One request that waits for the decision. */
    static final class Caller {
        final Query query;
        final Consumer<Answer> reply;
        /** The first batch to be proposed after it came. */
        final long nextSeq;

        Timeline.Timeout timeout = Timeline.Timeout.NONE;

        Caller(Query query, Consumer<Answer> reply, long nextSeq) {
            this.nextSeq = nextSeq;
            this.query = query;
            this.reply = reply;
        }

        void answer(Answer answer) {
            timeout.cancel();
            reply.accept(answer);
        }
    }

    final Query query;
    /** The query's value, capped for its tenant. */
    final double value;
    /** A stamp: only a later probe proves anything for this query. */
    final long arrivedAt;
    /** When it stops waiting for room. */
    final long waitsUntil;

    final List<Caller> callers = new ArrayList<>(1);

    /** When it joined the line for its first plan. */
    long queuedAt;
    /** When it stops waiting for probes and loans. It is set by the first plan at the latest. */
    long deadline = Timeline.NEVER;
    /** See {@link SecondLooks}. */
    long secondLookUntil = Timeline.LONG_AGO;
    /** Plans that have fallen through since it last waited. */
    int failedPlans;
    /** Why the last of those did. */
    Decision.@Nullable Rejection lastSetback;
    /** How often it has gone to the waiting room. */
    int looks;
    /** Those of its stay in the waiting room. Cancelled, they no longer keep the query in memory. */
    List<Timeline.Timeout> naps = List.of();
    /** The stocks of which room is held for it. */
    final List<ResourceState> holds = new ArrayList<>(0);

    @Nullable
    Booking booking;

    boolean planned;
    boolean decided;

    Attempt(Query query, double value, long arrivedAt) {
        this.query = query;
        this.value = value;
        this.arrivedAt = arrivedAt;
        waitsUntil = arrivedAt + (long) (query.maxWaitS() * Timeline.SECOND);
    }

    boolean admissionProposed() {
        return booking != null && !booking.open;
    }
}
