package dev.tollgate.replica;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.ledger.Decided;
import dev.tollgate.model.QueryList;
import dev.tollgate.replica.activity.QueryLister;
import dev.tollgate.replica.raft.Consensus;
import dev.tollgate.replica.store.Threads;
import java.time.Instant;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** Serves operators with what the leader alone does not have: the replicas' states, and what is read from the disk. */
final class Inquiries implements AutoCloseable {
    private static final int MOST_OPEN = 16;
    private static final long LOOK_EVERY_MS = 1000;
    private static final Answer BUSY = new Answer.Overloaded(MOST_OPEN + " lists are being read at this cell.");

    private final Consensus consensus;
    private final LeaderThread leader;
    private final Semaphore open = new Semaphore(MOST_OPEN);
    private final ScheduledExecutorService threads = new ScheduledThreadPoolExecutor(2, Threads.named("inquiries"));

    Inquiries(Consensus consensus, LeaderThread leader) {
        this.consensus = consensus;
        this.leader = leader;
    }

    /** While this replica leads, it has the leader look for problems. */
    void start() {
        Future<?> unused = threads.scheduleWithFixedDelay(
                () -> leader.request(new Request.LogProblems(consensus.replicas()), answer -> {}),
                LOOK_EVERY_MS,
                LOOK_EVERY_MS,
                TimeUnit.MILLISECONDS);
    }

    /** Any other request goes straight to the leader. */
    void request(Request request, Consumer<Answer> reply) {
        if (request instanceof Request.Report) {
            leader.request(request, answer -> reply.accept(withReplicas(answer)));
        } else if (request instanceof Request.ListQueries list && list.filter().state() == QueryList.State.RUNNING) {
            afterSync(reply, () -> QueryLister.running(consensus.activity(), list));
        } else if (request instanceof Request.ListQueries list && list.filter().state() == QueryList.State.REFUSED) {
            afterSync(reply, () -> QueryLister.refused(consensus.activity(), consensus.history()::events, list));
        } else if (request instanceof Request.ListQueries list) {
            after(list, reply, Answer.Waiting.class, all -> QueryLister.waiting(all.queries(), Instant.now(), list));
        } else if (request instanceof Request.ReadActivity read) {
            afterSync(reply, () -> new Answer.Day(consensus.activity().view(read.from(), read.tenant())));
        } else if (request instanceof Request.ReadQuery read) {
            afterSync(reply, () -> {
                Decided decided = consensus.history().find(read.id());
                return decided == null || decided.query() == null
                        ? new Answer.Unknown(read.id())
                        : new Answer.Asked(decided.query());
            });
        } else {
            leader.request(request, reply);
        }
    }

    private Answer withReplicas(Answer answer) {
        return answer instanceof Answer.Reported reported
                ? new Answer.Reported(reported.report().withReplicas(consensus.replicas()))
                : answer;
    }

    /** The sync shows that this replica still leads, so that no old list is given as a fresh one. */
    private void afterSync(Consumer<Answer> reply, Supplier<Answer> reading) {
        after(new Request.Sync(), reply, Answer.Synced.class, synced -> reading.get());
    }

    private <A extends Answer> void after(
            Request first, Consumer<Answer> reply, Class<A> success, Function<A, Answer> reading) {
        if (!open.tryAcquire()) {
            reply.accept(BUSY);
            return;
        }
        Consumer<Answer> done = answer -> {
            open.release();
            reply.accept(answer);
        };
        leader.request(first, answer -> {
            try {
                threads.execute(() -> done.accept(
                        success.isInstance(answer) ? read(() -> reading.apply(success.cast(answer))) : answer));
            } catch (RejectedExecutionException closed) {
                done.accept(new Answer.Unavailable("The replica is stopping."));
            }
        });
    }

    private static Answer read(Supplier<Answer> reading) {
        try {
            return reading.get();
        } catch (RuntimeException fault) {
            return new Answer.Unavailable("The history cannot be read: " + fault);
        }
    }

    @Override
    public void close() {
        threads.shutdown();
    }
}
