package dev.tollgate.transport;

import io.vertx.core.Context;
import io.vertx.core.Vertx;
import io.vertx.core.http.ClientAuth;
import io.vertx.core.net.NetClient;
import io.vertx.core.net.NetClientOptions;
import io.vertx.core.net.NetServerOptions;
import io.vertx.core.net.NetSocket;
import java.io.IOException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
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
        BULK
    }

    private record Line(String address, Lane lane) {}

    private static final long CHECK_CERTIFICATES_MS = 1000;
    private static final long REDIAL_MS = 100;
    private static final long LONGEST_REDIAL_MS = 1000;

    private final EventLoops loops;
    private final @Nullable Tls tls;
    private final Class<T> type;
    private final Receiver<T> receiver;
    private final NetClient client;
    private final NetServerOptions serverOptions = new NetServerOptions();
    private final Map<Line, Connection<T>> dialled = new ConcurrentHashMap<>();
    private final Map<Line, Long> pausesMs = new ConcurrentHashMap<>();

    /** With {@code tls}, both ends of every connection must show a certificate of a trusted authority. */
    public Mesh(EventLoops loops, @Nullable Tls tls, Class<T> type, Receiver<T> receiver) {
        this.loops = loops;
        this.tls = tls;
        this.type = type;
        this.receiver = receiver;
        NetClientOptions clientOptions = new NetClientOptions().setConnectTimeout((int) Connection.DEAD_MS);
        if (tls != null) {
            tls.secure(clientOptions.setHostnameVerificationAlgorithm("HTTPS"));
            tls.secure(serverOptions.setClientAuth(ClientAuth.REQUIRED));
        }
        client = loops.vertx().createNetClient(clientOptions);
    }

    public void listen(Address address) throws IOException {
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

    private Connection<T> on(Line line) {
        Connection<T> known = dialled.get(line);
        if (known != null && !known.closed()) {
            return known;
        }
        return dialled.compute(line, (key, old) -> old == null || redialDue(key, old) ? dial(key.address()) : old);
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

    /** Sends to the first address that is known to receive, or to all of them if none is. */
    public void sendToAny(List<String> addresses, T message) {
        for (String address : addresses) {
            Connection<T> connection = dialled.get(new Line(address, Lane.ORDINARY));
            if (connection != null && connection.proven() && connection.send(message)) {
                return;
            }
        }
        addresses.forEach(address -> to(address).send(message));
    }

    /** How many of the connections that this node has dialled are in good order. */
    public long provenCount() {
        return dialled.values().stream().filter(Connection::proven).count();
    }

    private Connection<T> dial(String address) {
        Context loop = loops.next();
        Connection<T> connection = new Connection<>(loop, address, type, receiver);
        loop.runOnContext(ignored -> client.connect(Address.parse(address).socketAddress())
                .onComplete(socket -> open(connection, socket, false), fault -> connection.close(fault.toString())));
        return connection;
    }

    private void accept(NetSocket socket) {
        VertxInternals.readOnceInATurn(socket);
        Connection<T> connection =
                new Connection<>(Vertx.currentContext(), String.valueOf(socket.remoteAddress()), type, receiver);
        open(connection, socket, true);
    }

    private void open(Connection<T> connection, NetSocket socket, boolean accepted) {
        if (tls != null) {
            try {
                X509Certificate[] chain = socket.peerCertificates().stream()
                        .map(X509Certificate.class::cast)
                        .toArray(X509Certificate[]::new);
                closeOnceUnwelcome(connection, tls.welcomeOf(chain, accepted));
            } catch (SSLPeerUnverifiedException anonymous) {
                connection.close(anonymous.toString());
            }
        }
        connection.open(socket);
    }

    /** At once too, since a resumed session is not verified again. */
    private void closeOnceUnwelcome(Connection<T> connection, BooleanSupplier welcome) {
        if (!welcome.getAsBoolean()) {
            connection.close("its certificate is revoked, or no trusted authority's, or no peer's");
        } else if (!connection.closed()) {
            loops.vertx().setTimer(CHECK_CERTIFICATES_MS, timer -> closeOnceUnwelcome(connection, welcome));
        }
    }
}
