package dev.tollgate.server.routing;

import dev.tollgate.replica.raft.recovery.Hearing;
import dev.tollgate.replica.store.OtherSites;
import dev.tollgate.transport.Monotonic;
import dev.tollgate.transport.NodeConfig.Peer;
import dev.tollgate.transport.NodeConfig.Role;
import io.vertx.core.Vertx;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * A starting replica's question to the nodes outside its cell: how far have they seen its log committed? A node that
 * answers late still stops a cell that has gone back in time, but that cell may have answered others by then.
 */
final class WitnessCall {
    /** Enough to dial the other side of the world. Only a cell without a leader waits, and only for a silent node. */
    static final long WAIT_MS = 2000;

    /** Enough for a node to start, or a route to settle. Those that have restarted may be as far back as the cell. */
    static final long WAIT_AFTER_RESTARTS_MS = 30_000;

    private static final long LOOK_MS = 50;
    private static final int LOOKS_PER_CALL = 10;

    /** Whether a node has seen the cell commit anything: never, before the node last started, or since. */
    enum Memory {
        NONE,
        STORED,
        LIVE;

        static Memory of(Envelope.WhoLeads answer) {
            return answer.seen() == null ? NONE : answer.recalled() ? STORED : LIVE;
        }
    }

    private final Map<String, Memory> heard = new ConcurrentHashMap<>();
    private int looks;

    void start(
            Vertx vertx,
            Supplier<List<Peer>> listed,
            Supplier<Optional<OtherSites.Names>> otherSites,
            Consumer<String> call,
            Consumer<Hearing> tell) {
        long startedMs = Monotonic.millis();
        // On the loop, since a timer that is set from another thread may fire before it can be cancelled.
        vertx.runOnContext(started -> vertx.setPeriodic(0, LOOK_MS, timer -> {
            List<Peer> nodes = listed.get();
            Hearing hearing = hearing(nodes, otherSites.get(), Monotonic.millis() - startedMs);
            tell.accept(hearing);
            if (hearing == Hearing.ENOUGH) {
                vertx.cancelTimer(timer);
            } else if (looks++ % LOOKS_PER_CALL == 0) {
                nodes.stream().filter(node -> !isHeard(node)).map(Peer::name).forEach(call);
            }
        }));
    }

    void heard(String node, Memory memory) {
        heard.put(node, memory);
    }

    /**
     * Waiting for every node would let any dead machine keep the cell down after a power failure. So a silent one is given
     * up once another has run throughout. After a longer wait, it is also enough that half of the cell's sites have told
     * what they had stored, or that none of its own agents is silent.
     *
     * @param otherSites empty in a cell that is not yet upgraded. Its agents may have stored nothing, and it does not know
     *     which of them are gone for good, so one is enough.
     */
    Hearing hearing(List<Peer> nodes, Optional<OtherSites.Names> otherSites, long waitedMs) {
        if (nodes.stream().allMatch(this::isHeard)) {
            return Hearing.ENOUGH;
        }
        if (waitedMs < WAIT_MS) {
            return Hearing.NOT_YET;
        }
        if (heard.containsValue(Memory.LIVE)) {
            return Hearing.ENOUGH;
        }
        if (waitedMs < WAIT_AFTER_RESTARTS_MS) {
            return Hearing.ASKED;
        }
        List<Peer> agents =
                nodes.stream().filter(node -> node.role() == Role.AGENT).toList();
        boolean enough = otherSites
                .map(others -> hasHeardOwnSites(agents, others.notOwn())
                        || hasHeardOwnSites(agents, others.notOwnOrInherited()))
                .orElseGet(() -> agents.stream().anyMatch(this::isHeard));
        return enough ? Hearing.ENOUGH : Hearing.ASKED;
    }

    private boolean hasHeardOwnSites(List<Peer> agents, Set<String> otherSites) {
        List<Peer> near = agents.stream()
                .filter(node -> !otherSites.contains(node.site()))
                .toList();
        List<Peer> own = near.isEmpty() ? agents : near;
        long recalling = countSites(own.stream().filter(node -> heard.get(node.name()) == Memory.STORED));
        return 2 * recalling >= countSites(own.stream()) || own.stream().allMatch(this::isHeard);
    }

    private static long countSites(Stream<Peer> nodes) {
        return nodes.map(Peer::site).distinct().count();
    }

    private boolean isHeard(Peer node) {
        return heard.containsKey(node.name());
    }
}
