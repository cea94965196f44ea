package dev.tollgate.server.routing;

import dev.tollgate.transport.Monotonic;
import io.vertx.core.Vertx;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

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
    private int looks;

    void start(Vertx vertx, List<String> nodes, Consumer<String> call, Runnable done) {
        long deadlineMs = Monotonic.millis() + WAIT_MS;
        vertx.setPeriodic(0, LOOK_MS, timer -> {
            List<String> silent =
                    nodes.stream().filter(node -> !heard.contains(node)).toList();
            if (silent.isEmpty() || Monotonic.millis() > deadlineMs) {
                vertx.cancelTimer(timer);
                done.run();
            } else if (looks++ % LOOKS_PER_CALL == 0) {
                silent.forEach(call);
            }
        });
    }

    void heard(String node) {
        heard.add(node);
    }
}
