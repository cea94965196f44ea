package dev.tollgate.client;

import io.netty.handler.ssl.NotSslRecordException;
import io.vertx.core.Future;
import java.net.URI;
import java.security.cert.CertificateException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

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

    private static final int DEEPEST_CAUSE = 10;

    final URI url;
    private final Loop loop;
    private final Connections connections;
    private final Set<Flight> flights = new LinkedHashSet<>();
    private boolean up = true;
    private boolean untrusted;
    private boolean checking;
    private String lastFailure = "";
    private long silentSinceUs;
    private long checkedAtUs;
    private long overloadedUntilUs = Long.MIN_VALUE;
    private long checkTimeoutUs = FIRST_CHECK_TIMEOUT_US;

    NodeState(URI url, Loop loop, Transport transport) {
        this.url = url;
        this.loop = loop;
        connections = new Connections(url, loop, transport, this::dialFailed);
    }

    boolean up() {
        return up;
    }

    /** Whether its last failure was of its certificate, or that it speaks no TLS, which no retry cures. */
    boolean untrusted() {
        return untrusted;
    }

    void whenFree(Connections.User user) {
        if (up && connections.isEmpty() && Dials.to(url).paused(loop.micros())) {
            up = false;
            lastFailure = "another client has just failed to connect to it";
        }
        if (!up && Dials.to(url).paused(loop.micros())) {
            user.refuse(lastFailure);
            return;
        }
        if (up && flights.isEmpty() && !connections.anyWaiting()) {
            silentSinceUs = loop.micros();
        }
        connections.whenFree(user);
    }

    long sparingUs(Call.Pace pace, Spacing lane) {
        return up ? connections.sparingUs(pace, lane) : 0;
    }

    void departed(Flight flight) {
        flights.add(flight);
    }

    void landed(Flight flight) {
        flights.remove(flight);
    }

    void responded() {
        untrusted = false;
    }

    /** It has shown that it reaches a leader. */
    void heard() {
        up = true;
        silentSinceUs = loop.micros();
    }

    void answeredOverloaded(long nowUs) {
        overloadedUntilUs = nowUs + OVERLOAD_MEMORY_US;
    }

    /** Returns what to tell the caller. */
    String failed(Throwable fault) {
        up = false;
        Throwable distrust = Stream.iterate(fault, Objects::nonNull, Throwable::getCause)
                .limit(DEEPEST_CAUSE)
                .filter(cause -> cause instanceof CertificateException || cause instanceof NotSslRecordException)
                .findFirst()
                .orElse(null);
        untrusted = distrust != null;
        lastFailure = distrust != null
                ? "TLS failed. Check the CA file and the host name. " + distrust.getMessage()
                : String.valueOf(Objects.requireNonNullElse(fault.getMessage(), fault));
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
            leave("the node does not answer");
        }
    }

    private void leave(String why) {
        up = false;
        lastFailure = why;
        abandonAll(why);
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
     * enough that the node is alive after a 429, and for the length of an election if many calls would move.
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
        public Future<?> use(Transport.Connection connection) {
            long sentUs = loop.micros();
            return connection
                    .send(HttpRequest.get(path))
                    .compose(response -> response.body().map(response.status()))
                    .andThen(status -> {
                        checking = false;
                        if (status.succeeded()) {
                            answered(status.result(), sentUs);
                        }
                    });
        }

        private void answered(int status, long sentUs) {
            responded();
            if (status == 200 || (up && status < 500)) {
                heard();
                // A distant or busy node gets the time that it has shown it needs.
                checkTimeoutUs = bounded(3 * (silentSinceUs - sentUs));
            } else if (up) {
                leave("the node says that its cell does not commit");
            }
        }

        @Override
        public void refuse(String why) {
            checking = false;
        }
    }
}
