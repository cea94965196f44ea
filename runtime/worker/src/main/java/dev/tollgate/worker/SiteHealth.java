package dev.tollgate.worker;

import static java.util.Objects.requireNonNull;

import dev.tollgate.model.LiveWorkers;
import dev.tollgate.model.NamedResources;
import dev.tollgate.model.Recipient;
import dev.tollgate.model.Site;
import dev.tollgate.transport.Connection;
import dev.tollgate.transport.EventLoops;
import dev.tollgate.transport.Mesh;
import dev.tollgate.transport.Monotonic;
import dev.tollgate.transport.NodeConfig;
import dev.tollgate.transport.NodeConfig.Peer;
import dev.tollgate.transport.NodeConfig.Role;
import dev.tollgate.transport.SocketPoll;
import dev.tollgate.transport.SocketPoll.State;
import dev.tollgate.transport.Tls;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An agent's count of its site's healthy cores. It calls the roll of the workers, and any thread may ask it. */
public final class SiteHealth implements AutoCloseable {
    /**
     * What an agent tells of its site.
     *
     * @param millicores by this node's topology, which is also what its workers are told that they stand for
     * @param workers null if none is lost
     */
    public record Count(long millicores, @Nullable LiveWorkers workers) {
        public static final Count WHOLE = new Count(Long.MAX_VALUE, null);
    }

    private static final long ROLL_CALL_MS = 250;
    private static final long FRESH_MS = 1500;
    /** Shorter, so that a paused worker is known to be lost by the time that its last heartbeat is stale. */
    private static final long PATIENCE_MS = FRESH_MS - 2 * ROLL_CALL_MS;

    private static final long NEVER = Long.MAX_VALUE;
    private static final long LONG_AGO = Long.MIN_VALUE;

    private final Mesh<Note> mesh;
    private final Supplier<@Nullable Site> site;
    private final SocketPoll sockets = new SocketPoll();
    private Map<String, Watch> byAddress = Map.of();

    private static final class Watch {
        final Recipient worker;

        @Nullable
        Connection<Note> connection;

        /** A heartbeat counts only while the connection that brought it is open. */
        @Nullable
        Connection<Note> heardOn;

        long heardAtMs = LONG_AGO;
        long unansweredSinceMs = NEVER;

        Watch(Recipient worker) {
            this.worker = worker;
        }

        boolean closed() {
            return connection != null && connection.closed();
        }
    }

    /** {@code site} gives the site as it is now, or null while this node has not learnt of it. */
    public SiteHealth(EventLoops loops, @Nullable Tls tls, Supplier<@Nullable Site> site) throws IOException {
        this.site = site;
        mesh = new Mesh<>(loops, tls, Note.class, (heartbeat, from) -> hear(from));
        loops.next().runOnContext(ignored -> loops.vertx().setPeriodic(ROLL_CALL_MS, timer -> callRoll()));
    }

    /** Watches the workers that the configuration lists at its own site. */
    public synchronized void follow(NodeConfig config) {
        Map<String, Watch> watches = new LinkedHashMap<>();
        for (Peer peer : config.peers()) {
            if (peer.role() == Role.WORKER && peer.site().equals(config.site())) {
                Recipient worker = Recipient.atSite(config.founding().clusterId(), peer.name(), peer.site());
                Watch known = byAddress.get(peer.mesh());
                watches.put(peer.mesh(), known != null && known.worker.equals(worker) ? known : new Watch(worker));
            }
        }
        byAddress = watches;
        callRoll();
    }

    public synchronized boolean hasWorkers() {
        return !byAddress.isEmpty();
    }

    /**
     * It reflects every closed connection that this machine's kernel has
     * seen, however late the event loops are. Empty while the agent cannot tell: just after its own start or pause, and
     * while something from a worker is unread. Silence then delays a query, where a guess would admit it or refuse it
     * for good.
     */
    public synchronized Optional<Count> count() {
        long now = Monotonic.millis();
        sockets.poll();
        List<Integer> lost = new ArrayList<>(0);
        int rank = 0;
        for (Watch watch : byAddress.values()) {
            State state = watch.heardOn == null ? State.CLOSED : sockets.stateOf(watch.heardOn);
            boolean fresh = watch.heardAtMs > now - FRESH_MS;
            if (!fresh || state != State.OPEN) {
                boolean gone = watch.closed() || watch.unansweredSinceMs <= now - PATIENCE_MS;
                if (!gone || (fresh && state == State.UNREAD)) {
                    return Optional.empty();
                }
                lost.add(rank);
            }
            rank++;
        }
        if (lost.isEmpty()) {
            return Optional.of(Count.WHOLE);
        }
        LiveWorkers workers = new LiveWorkers(rank, lost);
        Site known = site.get();
        return Optional.of(new Count(known == null ? 0 : workers.millicoresAt(known), workers));
    }

    @Override
    public synchronized void close() {
        sockets.close();
    }

    private synchronized void callRoll() {
        sockets.poll();
        List<String> addresses = List.copyOf(byAddress.keySet());
        for (int rank = 0; rank < addresses.size(); rank++) {
            call(addresses.get(rank), share(rank));
        }
    }

    private void call(String address, long millicores) {
        Watch watch = requireNonNull(byAddress.get(address));
        if (watch.closed()) {
            watch.unansweredSinceMs = LONG_AGO;
        }
        watch.unansweredSinceMs = Math.min(watch.unansweredSinceMs, Monotonic.millis());
        watch.connection = mesh.to(address);
        watch.connection.send(new Note.RollCall(millicores, watch.worker, memoryMbWith(millicores)));
    }

    private synchronized void hear(Connection<Note> from) {
        for (Watch watch : byAddress.values()) {
            if (from.equals(watch.connection)) {
                sockets.add(from);
                watch.heardOn = from;
                watch.heardAtMs = Monotonic.millis();
                watch.unansweredSinceMs = NEVER;
            }
        }
    }

    private @Nullable Long memoryMbWith(long millicores) {
        Site known = site.get();
        return known == null || !known.resources().containsKey(NamedResources.MEMORY_GB)
                ? null
                : known.thousandthsWith(NamedResources.MEMORY_GB, millicores);
    }

    private long share(int rank) {
        Site known = site.get();
        return known == null ? 0 : LiveWorkers.millicoresOf(rank, byAddress.size(), known);
    }
}
