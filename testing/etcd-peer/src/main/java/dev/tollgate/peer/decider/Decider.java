package dev.tollgate.peer.decider;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Message;
import dev.tollgate.admission.Request;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Event;
import dev.tollgate.peer.store.Counter;
import dev.tollgate.peer.store.Etcd;
import dev.tollgate.peer.store.EtcdHistory;
import dev.tollgate.server.routing.LocalReplica;
import dev.tollgate.transport.NodeConfig;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Stands where a Tollgate node has its replica, behind the same HTTP front and mesh. It has nothing to lose, so if etcd
 * fails to answer, it stops, and can be started again anywhere.
 */
public final class Decider implements LocalReplica {
    private static final Answer OVERLOADED = new Answer.Overloaded("The decider has too many queries waiting.");

    // The same limits as a Tollgate leader's.
    private static final int MAX_QUERIES = 20_000;
    private static final int QUERIES_PER_TURN = 256;
    private static final int OTHERS_PER_TURN = 2048;

    private final Queue<Runnable> queries = new LinkedBlockingQueue<>(MAX_QUERIES);
    private final Queue<Runnable> others = new ConcurrentLinkedQueue<>();
    private final CompletableFuture<Void> stopped = new CompletableFuture<>();
    private final Thread thread = new Thread(this::run, "decider");
    private final String name;
    private final Etcd etcd;
    private final EtcdHistory history;
    private final Desk desk;

    private Decider(
            String name,
            ClusterConfig clusterConfig,
            DeciderSettings settings,
            BiConsumer<String, Message.Probe> toSite) {
        this.name = name;
        etcd = new Etcd(settings.etcd());
        history = new EtcdHistory(etcd, clusterConfig, settings.deciders());
        desk = new Desk(name, new Estate(clusterConfig), etcd, settings, toSite, () -> LockSupport.unpark(thread));
    }

    /** The charter must have one cell. */
    public static Decider start(
            String name,
            ClusterConfig clusterConfig,
            DeciderSettings settings,
            BiConsumer<String, Message.Probe> toSite) {
        Decider decider = new Decider(name, clusterConfig, settings, toSite);
        if (settings.deciders() > 1) {
            decider.followOthers();
        }
        decider.thread.start();
        return decider;
    }

    @Override
    public void request(Request request, Consumer<Answer> reply) {
        if (!enqueue(request instanceof Request.Submit ? queries : others, () -> desk.serve(request, reply))) {
            reply.accept(OVERLOADED);
        }
    }

    @Override
    public void receive(Message message) {
        if (message instanceof Message.Echo echo) {
            enqueue(others, () -> desk.hear(echo));
        }
    }

    /** Every decider decides. */
    @Override
    public String leader() {
        return name;
    }

    @Override
    public @Nullable String obstacle() {
        return null;
    }

    @Override
    public List<Event> events(long after, int limit) {
        return history.events(after, limit);
    }

    /** It dials no other decider. */
    @Override
    public void readdress(NodeConfig config) {}

    @Override
    public CompletableFuture<Void> stopped() {
        return stopped;
    }

    @Override
    public void close() {
        stopped.complete(null);
        LockSupport.unpark(thread);
    }

    /** A change that the watch misses is learnt from the first transaction that it makes fail. */
    private void followOthers() {
        etcd.watch(
                Counter.PREFIX, counter -> enqueue(others, () -> desk.hear(counter)), stopped::completeExceptionally);
    }

    private boolean enqueue(Queue<Runnable> queue, Runnable work) {
        boolean taken = queue.offer(work);
        LockSupport.unpark(thread);
        return taken;
    }

    private void run() {
        try (etcd;
                desk) {
            while (!stopped.isDone()) {
                take(others, OTHERS_PER_TURN);
                take(queries, desk.takesQueries() ? QUERIES_PER_TURN : 0);
                long idleMicros = desk.advance();
                if (others.isEmpty() && (queries.isEmpty() || !desk.takesQueries())) {
                    LockSupport.parkNanos(TimeUnit.MICROSECONDS.toNanos(idleMicros));
                }
            }
        } catch (RuntimeException fault) {
            stopped.completeExceptionally(fault);
        }
    }

    private static void take(Queue<Runnable> queue, int most) {
        Runnable work;
        for (int taken = 0; taken < most && (work = queue.poll()) != null; taken++) {
            work.run();
        }
    }
}
