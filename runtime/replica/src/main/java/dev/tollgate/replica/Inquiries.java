package dev.tollgate.replica;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.ledger.Decided;
import dev.tollgate.model.CapacityView.ReplicaView;
import dev.tollgate.model.QueryFilter;
import dev.tollgate.model.QueryList;
import dev.tollgate.replica.activity.QueryLister;
import dev.tollgate.replica.archive.WholeHistory;
import dev.tollgate.replica.raft.Consensus;
import dev.tollgate.replica.store.Threads;
import dev.tollgate.transport.Errors;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Serves operators with what the leader alone does not have: the replicas' states, and what is read from the disk. */
final class Inquiries implements AutoCloseable {
    private static final long LOOK_EVERY_MS = 1000;

    /** The leader lists its waiting queries on its own thread. This leaves it some twenty times as long for others. */
    private static final int WAITING_QUERIES_PER_MS_OF_REST = 100;

    private static final Request ALL_WAITING = new Request.ListQueries(
            new QueryFilter(QueryList.State.WAITING, "", null, null, null, null, null), null, 1);

    private final Consensus consensus;
    private final WholeHistory history;
    private final LeaderThread leader;
    private final ReadingDesk lists = new ReadingDesk("lists", 16);
    /** Relays read a query before they serve it, so these do not queue behind lists. */
    private final ReadingDesk queries = new ReadingDesk("queries", 1024);
    /** These two may wait for the archive. */
    private final ReadingDesk refusals = new ReadingDesk("lists of refusals", 16);

    private final ReadingDesk archivedQueries = new ReadingDesk("archived queries", 64);

    private final SharedRound<Answer> waitingLine = new SharedRound<>(
            () -> ask(ALL_WAITING),
            answer -> answer instanceof Answer.Waiting all ? all.queries().size() / WAITING_QUERIES_PER_MS_OF_REST : 0);
    private final ScheduledExecutorService timer =
            Executors.newSingleThreadScheduledExecutor(Threads.named("problems"));
    private volatile boolean outOfDisk;

    Inquiries(Consensus consensus, WholeHistory history, LeaderThread leader) {
        this.history = history;
        this.consensus = consensus;
        this.leader = leader;
    }

    /** While this replica leads, it has the leader look for problems. */
    void start() {
        Future<?> unused = timer.scheduleWithFixedDelay(
                Errors.logged(this::look), LOOK_EVERY_MS, LOOK_EVERY_MS, TimeUnit.MILLISECONDS);
    }

    private void look() {
        List<ReplicaView> replicas = consensus.replicas();
        outOfDisk = ReplicaView.areOutOfDisk(replicas);
        leader.request(new Request.LogProblems(replicas), answer -> {});
    }

    /** Whether too few of the cell's replicas had room at the last look. */
    boolean isOutOfDisk() {
        return outOfDisk;
    }

    /** Any other request goes straight to the leader. */
    void request(Request request, Consumer<Answer> reply) {
        if (request instanceof Request.Report) {
            leader.request(request, answer -> reply.accept(withReplicas(answer)));
        } else if (request instanceof Request.ListQueries list && list.filter().state() == QueryList.State.RUNNING) {
            afterSync(lists, reply, () -> QueryLister.running(consensus.activity(), list));
        } else if (request instanceof Request.ListQueries list && list.filter().state() == QueryList.State.REFUSED) {
            afterSync(refusals, reply, () -> QueryLister.refused(consensus.activity(), history::events, list));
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
            readQuery(read, reply);
        } else {
            leader.request(request, reply);
        }
    }

    private void readQuery(Request.ReadQuery read, Consumer<Answer> reply) {
        String id = read.id();
        Consumer<Answer> orFromTheArchive = local -> {
            if (local instanceof Answer.Unknown && history.mayBeArchived(id)) {
                archivedQueries.read(() -> reply.accept(queryOf(id, history.find(id))), reply);
            } else {
                reply.accept(local);
            }
        };
        after(
                ask(read),
                queries,
                orFromTheArchive,
                Answer.Unknown.class,
                notWaiting -> queryOf(id, consensus.history().find(id)));
    }

    private static Answer queryOf(String id, @Nullable Decided decided) {
        return decided == null || decided.query() == null ? new Answer.Unknown(id) : new Answer.Asked(decided.query());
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
        refusals.close();
        archivedQueries.close();
    }
}
