package dev.tollgate.replica;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Message;
import dev.tollgate.admission.Request;
import dev.tollgate.admission.state.FairShare;
import dev.tollgate.ledger.Applied;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What waits for the leader's thread. New queries have a queue of their own, so that they hold up nothing else. */
final class Inbox {
    /** For a tenant that is alone. */
    static final int MAX_QUERIES = 20_000;

    static final int MAX_OTHERS = 200_000;

    /** A request, and where its answer goes. */
    record Call(Request request, Consumer<Answer> reply) {}

    private record Queued(Call call, @Nullable String countedFor) {}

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
    final Lane<Call> others = new Lane<>(MAX_OTHERS);
    private final Lane<Queued> queries = new Lane<>(Integer.MAX_VALUE);
    /** Only the second half of the queue is counted by tenant, so a leader that keeps up pays nothing for it. */
    private final FairShare overflow = FairShare.givingOneTenant(MAX_QUERIES / 2);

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
                ? queries.offer(new Queued(call, null))
                : overflow.tryTake(tenant, 1) && queries.offer(new Queued(call, tenant));
    }

    void takeQueries(int most, Consumer<Call> taker) {
        queries.take(most, queued -> {
            if (queued.countedFor != null) {
                overflow.giveBack(queued.countedFor, 1);
            }
            taker.accept(queued.call);
        });
    }

    boolean isEmpty() {
        return applied.isEmpty() && messages.isEmpty() && others.isEmpty() && queries.isEmpty();
    }

    void refuseAll(Answer answer) {
        others.take(Integer.MAX_VALUE, call -> call.reply.accept(answer));
        takeQueries(Integer.MAX_VALUE, call -> call.reply.accept(answer));
        messages.take(Integer.MAX_VALUE, message -> {});
    }
}
