package dev.tollgate.transport;

import io.vertx.core.Context;
import java.util.ArrayList;
import java.util.List;

/**
 * Looks for silent and idle connections among all those of one event loop. Most only stand by, and a timer for each
 * would wake the loop hundreds of times a second. It is used only on that loop.
 */
final class Patrol {
    private static final long PERIOD_MS = 500;

    private final List<Connection<?>> connections = new ArrayList<>();
    private long lookedAtMs = Monotonic.millis();
    private long stalledAtMs;

    private Patrol() {}

    static Patrol of(Context loop) {
        Patrol known = loop.get(Patrol.class);
        if (known != null) {
            return known;
        }
        Patrol patrol = new Patrol();
        loop.put(Patrol.class, patrol);
        loop.owner().setPeriodic(PERIOD_MS, timer -> patrol.look());
        return patrol;
    }

    void add(Connection<?> connection) {
        connections.add(connection);
    }

    private void look() {
        long nowMs = Monotonic.millis();
        // If this loop was held up, receipts may be lying unread, and dialling again would only add to its work.
        stalledAtMs = nowMs - lookedAtMs > 2 * PERIOD_MS ? nowMs : stalledAtMs;
        lookedAtMs = nowMs;
        connections.removeIf(Connection::closed);
        connections.forEach(connection -> connection.closeIfSilent(nowMs, stalledAtMs));
    }
}
