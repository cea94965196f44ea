package dev.tollgate.server.routing;

import dev.tollgate.replica.raft.Hearing;
import dev.tollgate.transport.Monotonic;
import dev.tollgate.transport.NodeConfig.Peer;
import io.vertx.core.Vertx;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * A starting replica's question to the nodes outside its cell: how far have they seen its log committed? A node that
 * answers late still stops a cell that has gone back in time, but that cell may have answered others by then.
 */
final class WitnessCall {
    /** Enough to dial the other side of the world. Only a cell without a leader waits, and only for a silent node. */
    private static final long WAIT_MS = 2000;

    private static final long LOOK_MS = 50;
    private static final int LOOKS_PER_CALL = 10;

    private final Set<String> heard = ConcurrentHashMap.newKeySet();
    private volatile boolean oneRemembers;
    private int looks;

    void start(Vertx vertx, List<Peer> nodes, List<String> ownSites, Consumer<String> call, Consumer<Hearing> tell) {
        long deadlineMs = Monotonic.millis() + WAIT_MS;
        // On the loop, since a timer that is set from another thread may fire before it can be cancelled.
        vertx.runOnContext(started -> vertx.setPeriodic(0, LOOK_MS, timer -> {
            Hearing hearing = hearing(nodes, ownSites, Monotonic.millis() > deadlineMs);
            tell.accept(hearing);
            if (hearing == Hearing.ENOUGH) {
                vertx.cancelTimer(timer);
            } else if (looks++ % LOOKS_PER_CALL == 0) {
                nodes.stream().filter(node -> !isHeard(node)).map(Peer::name).forEach(call);
            }
        }));
    }

    /** {@code remembers} is whether the node has seen the cell commit anything since the node itself started. */
    void heard(String node, boolean remembers) {
        if (remembers) {
            oneRemembers = true;
        }
        heard.add(node);
    }

    /**
     * If half of the cell's sites answer and remember nothing, they have restarted with the cell, as after a power
     * failure. Waiting for the rest would then let any dead machine keep the cell down.
     */
    Hearing hearing(List<Peer> nodes, List<String> ownSites, boolean timeIsUp) {
        if (nodes.stream().allMatch(this::isHeard)) {
            return Hearing.ENOUGH;
        }
        if (!timeIsUp) {
            return Hearing.NOT_YET;
        }
        long answering = countSites(nodes.stream().filter(this::isHeard), ownSites);
        boolean half = 2 * answering >= countSites(nodes.stream(), ownSites);
        return oneRemembers || half ? Hearing.ENOUGH : Hearing.ASKED;
    }

    private static long countSites(Stream<Peer> nodes, List<String> among) {
        return nodes.map(Peer::site).filter(among::contains).distinct().count();
    }

    private boolean isHeard(Peer node) {
        return heard.contains(node.name());
    }
}
