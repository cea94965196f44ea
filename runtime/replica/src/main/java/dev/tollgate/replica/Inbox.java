package dev.tollgate.replica;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Message;
import dev.tollgate.admission.Request;
import dev.tollgate.admission.requests.Screening;
import dev.tollgate.admission.state.FairShare;
import dev.tollgate.ledger.Applied;
import dev.tollgate.transport.Shed;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** What waits for the leader's thread. New queries have a queue of their own, so that they hold up nothing else. */
final class Inbox {
    /** For a tenant that is alone. */
    static final int MAX_QUERIES = 20_000;

    static final int MAX_OTHERS = 200_000;

    static final Answer TOO_MANY = new Answer.Overloaded("The cell's leader has too many requests waiting.");

    /** A node has stopped waiting for an answer this long after the request's own timeout. */
    private static final long GIVEN_UP_AFTER_MS = 2000;

    /**
     * A request, and where its answer goes.
     *
     * @param lookedUp whether it has come back from {@link OldIds}
     */
    record Call(Request request, @Nullable Screening screening, Consumer<Answer> reply, boolean lookedUp) {
        Call(Request request, Consumer<Answer> reply) {
            this(request, null, reply, false);
        }
    }

    private record Queued(Call call, @Nullable String countedFor, long sinceMs) {}

    /** A queue that refuses what is past its limit. Any thread offers, and one takes. */
    static final class Lane<T> {
        private final Queue<T> items = new ConcurrentLinkedQueue<>();
        private final AtomicInteger size = new AtomicInteger();
        private final int limit;

        Lane(int limit) {
            this.limit = limit;
        }

        boolean offer(T item) {
            if (size.incrementAndGet() > limit) {
                size.decrementAndGet();
                return false;
            }
            return items.add(item);
        }

        void take(int most, Consumer<T> taker) {
            int taken = 0;
            try {
                for (T item; taken < most && (item = items.poll()) != null; ) {
                    taken++;
                    taker.accept(item);
                }
            } finally {
                // Once, since those who offer would otherwise fight this thread for the counter at every item.
                size.addAndGet(-taken);
            }
        }

        boolean isEmpty() {
            return items.isEmpty();
        }
    }

    /** Only the leader's own proposals come back here, and it bounds those. */
    final Lane<Applied> applied = new Lane<>(Integer.MAX_VALUE);

    final Lane<Message> messages = new Lane<>(MAX_OTHERS);
    private final Lane<Call> others = new Lane<>(MAX_OTHERS);
    private final Lane<Queued> queries = new Lane<>(Integer.MAX_VALUE);
    /** Only the second half of the queue is counted by tenant, so a leader that keeps up pays nothing for it. */
    private final FairShare overflow = FairShare.givingOneTenant(MAX_QUERIES / 2);

    private final Triage triage = new Triage(call -> refuse(call, Shed.LEADER_BEHIND));
    private final Shed.Counts shed;
    private final LongSupplier millis;

    Inbox(Shed.Counts shed, LongSupplier millis) {
        this.shed = shed;
        this.millis = millis;
    }

    /** Null for a request that needs no plan. */
    static @Nullable String tenantOf(Request request) {
        if (request instanceof Request.Submit submit) {
            return submit.query().tenant();
        }
        return request instanceof Request.Quote quote ? quote.query().tenant() : null;
    }

    boolean offer(Call call) {
        String tenant = tenantOf(call.request);
        if (tenant == null) {
            return others.offer(call);
        }
        return queries.size.get() < MAX_QUERIES / 2
                ? queries.offer(new Queued(call, null, millis.getAsLong()))
                : overflow.tryTake(tenant, 1) && queries.offer(new Queued(call, tenant, millis.getAsLong()));
    }

    /** A leader that keeps up takes them as they came, and pays nothing for their order. */
    void takeOthers(Triage.Standing leader, Consumer<Call> taker) {
        if (triage.isEmpty() && others.size.get() <= Triage.FOR_LEASES_IN_A_TURN && !leader.logIsBackedUp()) {
            others.take(Triage.FOR_LEASES_IN_A_TURN, taker);
        } else {
            long nowMs = millis.getAsLong();
            others.take(MAX_OTHERS, call -> triage.add(call, leader, nowMs));
            triage.takeTurn(leader, nowMs, taker);
        }
    }

    /** A query that its node has given up is not planned, since its admission would be for nobody. */
    void takeQueries(int most, Consumer<Call> taker) {
        long nowMs = millis.getAsLong();
        takeQueued(most, queued -> {
            if (queued.call.request instanceof Request.Submit submit
                    && submit.asker() != null
                    && nowMs - queued.sinceMs > submit.timeoutMs() + GIVEN_UP_AFTER_MS) {
                refuse(queued.call, Shed.CALLER_GONE);
            } else {
                taker.accept(queued.call);
            }
        });
    }

    private void takeQueued(int most, Consumer<Queued> taker) {
        queries.take(most, queued -> {
            if (queued.countedFor != null) {
                overflow.giveBack(queued.countedFor, 1);
            }
            taker.accept(queued);
        });
    }

    private void refuse(Call call, Shed reason) {
        shed.add(reason);
        call.reply.accept(TOO_MANY);
    }

    boolean hasWorkFor(Triage.Standing leader) {
        return !(applied.isEmpty() && messages.isEmpty() && others.isEmpty() && queries.isEmpty())
                || triage.hasWorkFor(leader);
    }

    /** Only the leader's thread may call it. */
    void refuseAll(Answer answer) {
        triage.takeAll(call -> call.reply.accept(answer));
        refuseArrivals(answer);
    }

    void refuseArrivals(Answer answer) {
        others.take(Integer.MAX_VALUE, call -> call.reply.accept(answer));
        takeQueued(Integer.MAX_VALUE, queued -> queued.call.reply.accept(answer));
        messages.take(Integer.MAX_VALUE, message -> {});
    }
}
