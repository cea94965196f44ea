package dev.tollgate.relay.hop;

import dev.tollgate.transport.Monotonic;
import dev.tollgate.transport.VertxInternals;
import io.vertx.core.Handler;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.HttpServerRequest;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Bounds the connections to a node's URL. Past the limit, the one that has been idle longest is closed. So is one that
 * sends requests and takes no answers, or has long had none open. A read that waits for its bytes is not idle.
 */
public final class ClientConnections {
    private static final long MOST = Math.min(20_000, Runtime.getRuntime().maxMemory() / (256 << 10));

    static final long MOST_IDLE_MS = 600_000;

    private final Map<HttpConnection, Long> idleSinceMs = new LinkedHashMap<>();

    /** A request may begin just before the last one is seen to end. */
    private final Map<HttpConnection, Integer> openRequests = new HashMap<>();

    public synchronized void accept(HttpConnection connection) {
        // Netty fails a connection at 128 unanswered requests, but TLS would then go on reading from it for 3 s.
        connection.exceptionHandler(fault -> VertxInternals.closeAtOnce(connection));
        idleSinceMs.put(connection.closeHandler(closed -> forget(connection)), Monotonic.millis());
        if (idleSinceMs.size() + openRequests.size() > MOST) {
            closeLongestIdle();
        }
    }

    public void serve(HttpServerRequest request, Handler<HttpServerRequest> handler) {
        HttpConnection connection = request.connection();
        if (VertxInternals.isBackedUp(connection)) {
            VertxInternals.closeAtOnce(connection);
            return;
        }
        begin(connection);
        request.response().bodyEndHandler(ended -> end(connection));
        // Without it, Java's HttpURLConnection drops an idle connection after 5 s.
        request.response().putHeader("Keep-Alive", "timeout=" + Neighbours.KEEP_ALIVE_S);
        handler.handle(request);
    }

    public synchronized void closeIdle(long nowMs) {
        while (!idleSinceMs.isEmpty() && nowMs - idleSinceMs.values().iterator().next() >= MOST_IDLE_MS) {
            closeLongestIdle();
        }
    }

    private void closeLongestIdle() {
        HttpConnection connection = idleSinceMs.keySet().iterator().next();
        forget(connection);
        VertxInternals.closeAtOnce(connection);
    }

    private synchronized void begin(HttpConnection connection) {
        if (idleSinceMs.remove(connection) != null || openRequests.containsKey(connection)) {
            openRequests.merge(connection, 1, Integer::sum);
        }
    }

    private synchronized void end(HttpConnection connection) {
        if (openRequests.remove(connection, 1)) {
            idleSinceMs.put(connection, Monotonic.millis());
        } else {
            openRequests.computeIfPresent(connection, (same, open) -> open - 1);
        }
    }

    private synchronized void forget(HttpConnection connection) {
        idleSinceMs.remove(connection);
        openRequests.remove(connection);
    }
}
