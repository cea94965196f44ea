package dev.tollgate.replica;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.ledger.Decided;
import dev.tollgate.model.QueryFilter;
import dev.tollgate.model.QueryList;
import dev.tollgate.replica.activity.QueryLister;
import dev.tollgate.replica.raft.Consensus;
import dev.tollgate.replica.store.Threads;
import dev.tollgate.transport.Errors;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** Serves operators with what the leader alone does not have: the replicas' states, and what is read from the disk. */
final class Inquiries implements AutoCloseable {
    private static final long LOOK_EVERY_MS = 1000;

    /** The leader lists its waiting queries on its own thread. This leaves it some twenty times as long for others. */
    private static final int WAITING_QUERIES_PER_MS_OF_REST = 100;

    private static final Request ALL_WAITING = new Request.ListQueries(
            new QueryFilter(QueryList.State.WAITING, "", null, null, null, null, null), null, 1);

    private final Consensus consensus;
    private final LeaderThread leader;
    private final ReadingDesk lists = new ReadingDesk("lists", 16);
    /** Relays read a query before they serve it, so these do not queue behind lists. */
    private final ReadingDesk queries = new ReadingDesk("queries", 1024);

    private final SharedRound<Answer> waitingLine = new SharedRound<>(
            () -> ask(ALL_WAITING),
            answer -> answer instanceof Answer.Waiting all ? all.queries().size() / WAITING_QUERIES_PER_MS_OF_REST : 0);
    private final ScheduledExecutorService timer =
            Executors.newSingleThreadScheduledExecutor(Threads.named("problems"));

    Inquiries(Consensus consensus, LeaderThread leader) {
        this.consensus = consensus;
        this.leader = leader;
    }

    /** While this replica leads, it has the leader look for problems. */
    void start() {
        Future<?> unused = timer.scheduleWithFixedDelay(
                Errors.logged(() -> leader.request(new Request.LogProblems(consensus.replicas()), answer -> {})),
                LOOK_EVERY_MS,
                LOOK_EVERY_MS,
                TimeUnit.MILLISECONDS);
    }

    /** Any other request goes straight to the leader. */
    void request(Request request, Consumer<Answer> reply) {
        if (request instanceof Request.Report) {
            leader.request(request, answer -> reply.accept(withReplicas(answer)));
        } else if (request instanceof Request.ListQueries list && list.filter().state() == QueryList.State.RUNNING) {
            afterSync(lists, reply, () -> QueryLister.running(consensus.activity(), list));
        } else if (request instanceof Request.ListQueries list && list.filter().state() == QueryList.State.REFUSED) {
            afterSync(lists, reply, () -> QueryLister.refused(consensus.activity(), consensus.history()::events, list));
        } else if (request instanceof Request.ListQueries list) {
            after(
                    waitingLine.ask(),
                    lists,
                    reply,
                    Answer.Waiting.class,
                    all -> QueryLister.waiting(
                            all.queries(), Instant.ofEpochMilli(all.dateMs()), leader.originMicros, list));
        } else if (request instanceof Request.ReadActivity read) {
            afterSync(lists, reply, () -> new Answer.Day(consensus.activity().view(read.from(), read.tenant())));
        } else if (request instanceof Request.ReadQuery read) {
            after(ask(read), queries, reply, Answer.Unknown.class, notWaiting -> {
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
    private void afterSync(ReadingDesk desk, Consumer<Answer> reply, Supplier<Answer> reading) {
        after(ask(new Request.Sync()), desk, reply, Answer.Synced.class, synced -> reading.get());
    }

    private static <A extends Answer> void after(
            CompletableFuture<Answer> first,
            ReadingDesk desk,
            Consumer<Answer> reply,
            Class<A> success,
            Function<A, Answer> reading) {
        var unused = first.thenAccept(answer -> {
            if (success.isInstance(answer)) {
                desk.read(() -> reply.accept(reading.apply(success.cast(answer))), reply);
            } else {
                reply.accept(answer);
            }
        });
    }

    private CompletableFuture<Answer> ask(Request request) {
        CompletableFuture<Answer> answer = new CompletableFuture<>();
        leader.request(request, answer::complete);
        return answer;
    }

    @Override
    public void close() {
        timer.shutdown();
        lists.close();
        queries.close();
    }
}
