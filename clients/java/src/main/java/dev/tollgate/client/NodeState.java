package dev.tollgate.client;

import io.vertx.core.Future;
import io.vertx.core.http.HttpClientConnection;
import java.net.URI;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import javax.net.ssl.SSLException;

/**
 * One node, and whether it is alive. A slow decision and a paused node look the same, so a node that falls silent is
 * asked for its health, which it answers at once if it runs and its cell commits.
 */
final class NodeState {
    private static final long SILENCE_US = 300_000;
    private static final long FIRST_CHECK_TIMEOUT_US = 500_000;
    private static final long LONGEST_CHECK_TIMEOUT_US = 4_000_000;
    private static final long OVERLOAD_MEMORY_US = 10_000_000;

    /** A cell that has lost its leader's site answers again within this. */
    private static final long ELECTION_US = 3_000_000;

    /** Fewer cost a cell little if they reach it twice. */
    private static final int MANY_CALLS = 100;

    /** Long, since the only way to learn that it is better is to risk a slow call. */
    private static final long STARVED_MEMORY_US = 30_000_000;

    final URI url;
    private final Transport transport;
    private final Connections connections;
    private final Set<Flight> flights = new LinkedHashSet<>();
    private boolean up = true;
    private boolean untrusted;
    private boolean checking;
    private String lastFailure = "";
    private long silentSinceUs;
    private long checkedAtUs;
    private long overloadedUntilUs = Long.MIN_VALUE;
    private long starvedUntilUs = Long.MIN_VALUE;
    private long checkTimeoutUs = FIRST_CHECK_TIMEOUT_US;

    NodeState(URI url, Transport transport) {
        this.url = url;
        this.transport = transport;
        connections = new Connections(url, transport, this::dialFailed);
    }

    boolean up() {
        return up;
    }

    /** Whether its last failure was in TLS, which no retry cures. */
    boolean untrusted() {
        return untrusted;
    }

    void whenFree(Connections.User user) {
        if (up && connections.isEmpty() && Dials.to(url).paused()) {
            up = false;
            lastFailure = "another client has just failed to connect to it";
        }
        if (!up && Dials.to(url).paused()) {
            user.refuse(lastFailure);
            return;
        }
        if (up && flights.isEmpty() && !connections.anyWaiting()) {
            silentSinceUs = ClientClock.micros();
        }
        connections.whenFree(user);
    }

    void departed(Flight flight) {
        flights.add(flight);
    }

    void landed(Flight flight) {
        flights.remove(flight);
    }

    void heard() {
        up = true;
        untrusted = false;
        silentSinceUs = ClientClock.micros();
    }

    void answeredOverloaded(long nowUs) {
        overloadedUntilUs = nowUs + OVERLOAD_MEMORY_US;
    }

    void saidItIsStarved(long nowUs) {
        starvedUntilUs = nowUs + STARVED_MEMORY_US;
    }

    boolean starved(long nowUs) {
        return nowUs < starvedUntilUs;
    }

    /** Returns what to tell the caller. */
    String failed(Throwable fault) {
        up = false;
        untrusted = fault instanceof SSLException && fault.getCause() instanceof SSLException;
        lastFailure = fault instanceof SSLException && fault.getCause() != null
                ? "TLS failed. Check the CA file and the host name. "
                        + fault.getCause().getMessage()
                : String.valueOf(fault.getMessage());
        return lastFailure;
    }

    void close() {
        connections.close();
        abandonAll("the client was closed");
    }

    /** Is called many times a second, with the time of the client's last answer from any node. */
    void watch(long nowUs, long answeredUs) {
        connections.watch(nowUs);
        if (up && flights.isEmpty() && !connections.anyWaiting()) {
            return;
        }
        flights.stream()
                .filter(flight -> flight.deadlineUs < nowUs)
                .toList()
                .forEach(flight -> flight.abandon("no reply in time"));
        long quietUs = nowUs - Math.max(silentSinceUs, checkedAtUs);
        if (!checking && quietUs > SILENCE_US) {
            checking = true;
            checkedAtUs = nowUs;
            connections.whenFree(new HealthCheck(checkPath(nowUs, answeredUs)));
        } else if (checking && quietUs > checkTimeoutUs) {
            // The check stays open: a late answer brings the node back, with no new connection.
            checkedAtUs = nowUs;
            checkTimeoutUs = bounded(2 * checkTimeoutUs);
            up = false;
            lastFailure = "the node does not answer";
            abandonAll(lastFailure);
        }
    }

    private void dialFailed(Throwable fault) {
        connections.refuseWaiting(failed(fault));
    }

    private void abandonAll(String why) {
        List.copyOf(flights).forEach(flight -> flight.abandon(why));
        connections.refuseWaiting(why);
    }

    /**
     * A cell that is overloaded or electing is slow for every node, and calls that moved would reach it twice. So it is
     * enough that the node is alive after a 429, and for the length of an election if many calls would move. A node of an earlier release shows that with a 404.
     */
    private String checkPath(long nowUs, long answeredUs) {
        boolean sitsOutElection = nowUs < answeredUs + ELECTION_US
                && flights.stream().mapToInt(Flight::dueCalls).sum() >= MANY_CALLS;
        return up && (nowUs < overloadedUntilUs || sitsOutElection) ? "/live" : "/health";
    }

    private static long bounded(long timeoutUs) {
        return Math.max(FIRST_CHECK_TIMEOUT_US, Math.min(LONGEST_CHECK_TIMEOUT_US, timeoutUs));
    }

    private final class HealthCheck implements Connections.User {
        private final String path;

        HealthCheck(String path) {
            this.path = path;
        }

        @Override
        public Call.Pace pace() {
            return Call.Pace.HEALTH;
        }

        @Override
        public Future<?> use(HttpClientConnection connection) {
            long sentUs = ClientClock.micros();
            return transport
                    .send(connection, url, HttpRequest.get(path))
                    .compose(response -> response.end().map(response.statusCode()))
                    .andThen(status -> {
                        checking = false;
                        if (status.succeeded() && (up || status.result() == 200)) {
                            heard();
                            // A distant or busy node gets the time that it has shown it needs.
                            checkTimeoutUs = bounded(3 * (silentSinceUs - sentUs));
                        }
                    });
        }

        @Override
        public void refuse(String why) {
            checking = false;
        }
    }
}
