package dev.tollgate.transport;

import io.netty.channel.Channel;
import io.vertx.core.Context;
import io.vertx.core.Vertx;
import io.vertx.core.http.ClientAuth;
import io.vertx.core.net.NetServerOptions;
import io.vertx.core.net.NetSocket;
import java.io.IOException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/** Carries messages between nodes, over connections that open on first use. Any message may be lost. */
public final class Mesh<T> {
    /** Called on an event loop, so it must not block. */
    public interface Receiver<T> {
        void receive(T message, Connection<T> from);
    }

    private enum Lane {
        ORDINARY,
        EXPRESS,
        BULK,
        SPARE,
        CROWD
    }

    private record Line(String address, Lane lane) {}

    private static final String UNTRUSTED = "its certificate is no trusted authority's";
    private static final long CHECK_CERTIFICATES_MS = 1000;
    private static final long CHECK_SUCCESSOR_MS = 50;
    private static final long RETRY_SUCCESSOR_MS = 10_000;

    /** The answers that are under way on a replaced connection have this long to come. */
    private static final long DRAIN_MS = 2000;

    private static final long REDIAL_MS = 100;
    private static final long LONGEST_REDIAL_MS = 1000;

    private final EventLoops loops;
    private final @Nullable Tls tls;
    private final Class<T> type;
    private final Receiver<T> receiver;
    private final NetServerOptions serverOptions = new NetServerOptions();
    private final Map<Line, Connection<T>> dialled = new ConcurrentHashMap<>();
    private final Map<Line, Long> pausesMs = new ConcurrentHashMap<>();
    private final AtomicReference<Dialler> dialler;
    private final Handshakes<Channel> handshakes = new Handshakes<>(VertxInternals::closeAtOnce);

    /** With {@code tls}, both ends of every connection must show a certificate of a trusted authority. */
    public Mesh(EventLoops loops, @Nullable Tls tls, Class<T> type, Receiver<T> receiver) {
        this.loops = loops;
        this.tls = tls;
        this.type = type;
        this.receiver = receiver;
        if (tls != null) {
            tls.secure(serverOptions.setClientAuth(ClientAuth.REQUIRED));
        }
        dialler = new AtomicReference<>(Dialler.of(loops.vertx(), tls));
    }

    public void listen(Address address) throws IOException {
        loops.limitHandshakes(address, handshakes);
        loops.listen(
                address,
                () -> loops.vertx()
                        .createNetServer(serverOptions)
                        .connectHandler(this::accept)
                        .listen(address.socketAddress()));
    }

    /** The connection to a {@code host:port}. For a moment after a failure, it is the closed one. */
    public Connection<T> to(String address) {
        return on(new Line(address, Lane.ORDINARY));
    }

    /** A second connection, for small messages that must not wait behind what is queued on the first. */
    public Connection<T> expressTo(String address) {
        return on(new Line(address, Lane.EXPRESS));
    }

    /** A third, for large messages that nothing urgent may wait behind. */
    public Connection<T> bulkTo(String address) {
        return on(new Line(address, Lane.BULK));
    }

    /** A fourth, for claims on spare. They may be large, and are worthless after a wait behind a report. */
    public Connection<T> spareTo(String address) {
        return on(new Line(address, Lane.SPARE));
    }

    /** A fifth, for requests that come in floods. Whatever queues here holds up no renewal, gossip or probe. */
    public Connection<T> crowdTo(String address) {
        return on(new Line(address, Lane.CROWD));
    }

    private Connection<T> on(Line line) {
        Connection<T> known = dialled.get(line);
        if (known != null && !known.closed()) {
            return known;
        }
        return dialled.compute(line, (key, old) -> old == null || redialDue(key, old) ? dial(key, loops.next()) : old);
    }

    /** The pause grows with each failure in a row, by a random factor, so that nodes do not all dial at once. */
    private boolean redialDue(Line line, Connection<T> old) {
        long pauseMs = old.everHeard() ? REDIAL_MS : pausesMs.getOrDefault(line, REDIAL_MS);
        if (!old.closedBefore(Monotonic.millis() - pauseMs)) {
            return false;
        }
        long longest = Math.min(LONGEST_REDIAL_MS, 3 * pauseMs);
        pausesMs.put(line, ThreadLocalRandom.current().nextLong(longest / 2, longest));
        return true;
    }

    /** Sends to the first of the nodes that is known to receive, or to all of them if none is. Each has its own message. */
    public <N> void sendToAny(List<N> nodes, Function<N, String> address, Function<N, T> message) {
        for (N node : nodes) {
            Connection<T> connection = dialled.get(new Line(address.apply(node), Lane.ORDINARY));
            if (connection != null && connection.proven() && connection.send(message.apply(node))) {
                return;
            }
        }
        nodes.forEach(node -> to(address.apply(node)).send(message.apply(node)));
    }

    /** How many of the connections that this node has dialled are in good order. */
    public long provenCount() {
        return dialled.values().stream().filter(Connection::proven).count();
    }

    private Connection<T> dial(Line line, Context loop) {
        Connection<T> connection = new Connection<>(loop, line.address(), type, receiver);
        connection.markDialled();
        loop.runOnContext(ignored -> {
            Dialler by = dialler.updateAndGet(last ->
                    tls == null || tls.material().equals(last.material()) ? last : Dialler.of(loops.vertx(), tls));
            by.client()
                    .connect(Address.parse(line.address()).socketAddress())
                    .onComplete(
                            socket -> open(connection, socket, line, by), fault -> connection.close(fault.toString()));
        });
        return connection;
    }

    private void open(Connection<T> connection, NetSocket socket, Line line, Dialler by) {
        if (tls != null) {
            X509Certificate[] chain = chainOf(socket);
            BooleanSupplier trusted = tls.trustIn(chain);
            if (chain.length > 0 && trusted.getAsBoolean()) {
                new Keeper(tls, line, connection, by, trusted).check();
            } else {
                connection.close(UNTRUSTED);
            }
        }
        connection.open(socket);
    }

    private void accept(NetSocket socket) {
        handshakes.ended(VertxInternals.channelOf(socket));
        VertxInternals.readOnceInATurn(socket);
        Connection<T> connection =
                new Connection<>(Vertx.currentContext(), String.valueOf(socket.remoteAddress()), type, receiver);
        connection.open(socket);
    }

    private static X509Certificate[] chainOf(NetSocket socket) {
        try {
            return socket.peerCertificates().stream()
                    .map(X509Certificate.class::cast)
                    .toArray(X509Certificate[]::new);
        } catch (SSLPeerUnverifiedException anonymous) {
            return new X509Certificate[0];
        }
    }

    private void after(long delayMs, Runnable action) {
        loops.vertx().setTimer(delayMs, timer -> action.run());
    }

    /**
     * Replaces a dialled connection whose certificates are out of date, on its loop. The successor is opened first,
     * since a break loses probes, and a site then seems not to answer.
     */
    private final class Keeper {
        private final Tls files;
        private final Line line;
        private final Connection<T> connection;
        private final Dialler by;
        private final BooleanSupplier trusted;
        private long retryAtMs = Long.MIN_VALUE;

        /** It then stays for whoever holds it, such as a running job, until it is idle or no longer trusted. */
        private boolean isReplaced;

        Keeper(Tls files, Line line, Connection<T> connection, Dialler by, BooleanSupplier trusted) {
            this.files = files;
            this.line = line;
            this.connection = connection;
            this.by = by;
            this.trusted = trusted;
        }

        void check() {
            if (isReplaced && !trusted.getAsBoolean()) {
                connection.close(UNTRUSTED);
            }
            if (connection.closed()) {
                return;
            }
            boolean isRenewed = !by.showsCertificateOf(files) && Monotonic.millis() >= retryAtMs;
            if (!isReplaced && (isRenewed || !trusted.getAsBoolean())) {
                await(dial(line, Vertx.currentContext()));
            } else {
                after(CHECK_CERTIFICATES_MS, this::check);
            }
        }

        private void await(Connection<T> successor) {
            successor.keepWatching();
            if (successor.proven()) {
                if (!dialled.replace(line, connection, successor)) {
                    successor.close("another was dialled meanwhile");
                }
                isReplaced = true;
                after(DRAIN_MS, this::check);
            } else if (!successor.closed()) {
                after(CHECK_SUCCESSOR_MS, () -> await(successor));
            } else if (trusted.getAsBoolean()) {
                retryAtMs = Monotonic.millis() + RETRY_SUCCESSOR_MS;
                check();
            } else {
                connection.close(UNTRUSTED);
            }
        }
    }
}
