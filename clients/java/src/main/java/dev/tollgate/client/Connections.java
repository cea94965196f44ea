package dev.tollgate.client;

import dev.tollgate.client.Transport.Connection;
import io.vertx.core.Future;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One client's connections to one node. Each carries one request at a time, and outlives a request that is late. */
final class Connections {
    /** Past a request's own timeout, so that a busy node can catch up. After it the connection counts as dead. */
    private static final long GRACE_US = 10_000_000;

    private static final long IDLE_US = 60_000_000;
    private static final int BUSY_IN_A_FLOOD = 8;

    /** No pace may hold every connection. */
    private static final int MOST_FOR_A_PACE = Dials.MOST_CONNECTIONS / 2;

    /** Past {@link #MOST_FOR_A_PACE}, only a user that {@link User#goesFirst} gets one. */
    private static final int MOST_FOR_RENEWALS = Dials.MOST_CONNECTIONS * 3 / 4;

    /** One slow flight among a few is no reason to wait. */
    private static final int FEWEST_FREE = 4;

    /** A longer wait is worth another connection. */
    private static final long TOLERATED_WAIT_US = 4000;

    /** Something to send once a connection is free. */
    interface User {
        Call.Pace pace();

        /** The future succeeds when the response has ended. */
        Future<?> use(Connection connection);

        void refuse(String why);

        /**
         * Renewals for a lost cell keep their connections for seconds, and would cost the leases of a sound one. So a lane of
         * renewals that holds no connection passes those that do.
         */
        default boolean goesFirst() {
            return false;
        }
    }

    private final URI node;
    private final Loop loop;
    private final Transport transport;
    private final Consumer<Throwable> dialFailed;
    private final Dials dials;
    private final Map<Connection, Long> closeAtUs = new HashMap<>();
    private final Deque<Connection> idle = new ArrayDeque<>();
    /** In the order of the paces, so renewals come first. */
    private final Map<Call.Pace, Deque<User>> waiting = new EnumMap<>(Call.Pace.class);

    private final Map<Call.Pace, Integer> busy = new EnumMap<>(Call.Pace.class);
    private int dialling;
    private boolean hasRenewed;
    private boolean closed;

    Connections(URI node, Loop loop, Transport transport, Consumer<Throwable> dialFailed) {
        this.node = node;
        this.loop = loop;
        this.transport = transport;
        this.dialFailed = dialFailed;
        dials = Dials.to(node);
    }

    void whenFree(User user) {
        waiting.computeIfAbsent(user.pace(), pace -> new ArrayDeque<>()).add(user);
        serve();
    }

    /** How long a lane's next flight is to wait, so that connections are left for later ones. */
    long sparingUs(Call.Pace pace, Spacing lane) {
        int busyNow = busy(pace);
        int free = Math.min(MOST_FOR_A_PACE - busyNow, Math.max(FEWEST_FREE, idle.size() + dials.leftAtOnce()));
        long waitUs = lane.waitUs(busyNow, free, loop.micros());
        if (waitUs > TOLERATED_WAIT_US
                && !closed
                && busyNow + idle.size() < MOST_FOR_A_PACE
                && dials.beginSpare(loop.micros())) {
            dial();
        }
        return waitUs;
    }

    boolean isEmpty() {
        return closeAtUs.isEmpty();
    }

    boolean anyWaiting() {
        return waiting.values().stream().anyMatch(users -> !users.isEmpty());
    }

    /** A health check goes on waiting, since it is what brings the node back. */
    void refuseWaiting(String why) {
        List<User> refused = new ArrayList<>();
        waiting.forEach((pace, users) -> {
            if (pace != Call.Pace.HEALTH) {
                refused.addAll(users);
                users.clear();
            }
        });
        refused.forEach(user -> user.refuse(why));
    }

    /** Another client may have ended a dial since the last call. */
    void watch(long nowUs) {
        if (!closeAtUs.isEmpty()) {
            closeAtUs.entrySet().stream()
                    .filter(entry -> entry.getValue() < nowUs)
                    .map(Map.Entry::getKey)
                    .toList()
                    .forEach(this::drop);
        }
        serve();
    }

    void close() {
        closed = true;
        Set.copyOf(closeAtUs.keySet()).forEach(this::drop);
    }

    private void serve() {
        int unserved = 0;
        for (Call.Pace pace : Call.PACES) {
            Deque<User> users = waiting.get(pace);
            while (!closed && users != null && !users.isEmpty()) {
                User next = nextOf(users, pace);
                if (next == null) {
                    break;
                } else if (idle.size() > keptFrom(pace)) {
                    users.remove(next);
                    lend(idle.pop(), next);
                } else {
                    if (++unserved > dialling && dials.begin(busy(pace) == 0, loop.micros())) {
                        dial();
                    }
                    break;
                }
            }
        }
    }

    /** Null if the pace has all the connections that it may. */
    private @Nullable User nextOf(Deque<User> users, Call.Pace pace) {
        if (pace == Call.Pace.RENEWAL && busy(pace) < MOST_FOR_RENEWALS) {
            for (User user : users) {
                if (user.goesFirst()) {
                    return user;
                }
            }
        }
        return busy(pace) < MOST_FOR_A_PACE ? users.peek() : null;
    }

    /** A flood may hold every other connection for seconds, and the node may be too busy to take a new one. */
    private int keptFrom(Call.Pace pace) {
        boolean isKept = hasRenewed
                && pace != Call.Pace.RENEWAL
                && busy(Call.Pace.RENEWAL) == 0
                && busy(pace) > 0
                && closeAtUs.size() - idle.size() >= BUSY_IN_A_FLOOD;
        return isKept ? 1 : 0;
    }

    private void lend(Connection connection, User user) {
        hasRenewed |= user.pace() == Call.Pace.RENEWAL;
        busy.merge(user.pace(), 1, Integer::sum);
        closeAtUs.put(connection, loop.micros() + user.pace().timeoutS * 1_000_000L + GRACE_US);
        user.use(connection).onComplete(ended -> {
            busy.merge(user.pace(), -1, Integer::sum);
            if (ended.succeeded() && closeAtUs.containsKey(connection)) {
                rest(connection);
            } else {
                drop(connection);
            }
        });
    }

    private void rest(Connection connection) {
        closeAtUs.put(connection, loop.micros() + IDLE_US);
        idle.push(connection);
        serve();
    }

    private void dial() {
        dialling++;
        transport.connect(node).onComplete(this::dialled, fault -> {
            dialling--;
            dials.failed(loop.micros());
            dialFailed.accept(fault);
        });
    }

    private void dialled(Connection connection) {
        dialling--;
        dials.succeeded();
        connection.onClosed(() -> drop(connection));
        rest(connection);
        if (closed) {
            drop(connection);
        }
    }

    private void drop(Connection connection) {
        if (closeAtUs.remove(connection) != null) {
            idle.remove(connection);
            dials.closed();
            connection.close();
        }
    }

    private int busy(Call.Pace pace) {
        return busy.getOrDefault(pace, 0);
    }
}
