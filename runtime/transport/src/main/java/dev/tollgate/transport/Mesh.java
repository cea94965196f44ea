package dev.tollgate.transport;

import io.vertx.core.Context;
import io.vertx.core.Vertx;
import io.vertx.core.http.ClientAuth;
import io.vertx.core.net.NetClient;
import io.vertx.core.net.NetClientOptions;
import io.vertx.core.net.NetServerOptions;
import io.vertx.core.net.NetSocket;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** Carries messages between nodes, over connections that open on first use. Any message may be lost. */
public final class Mesh<T> {
    /** Called on an event loop, so it must not block. */
    public interface Receiver<T> {
        void receive(T message, Connection<T> from);
    }

    /** {@code loop} is null if any of those for other nodes will do. */
    private record Line(
            String address,
            boolean express,
            boolean forCopies,
            @Nullable Context loop) {
        Line(String address, boolean express, boolean forCopies) {
            this(address, express, forCopies, null);
        }
    }

    private static final long REDIAL_MS = 100;
    private static final long LONGEST_REDIAL_MS = 1000;

    private final EventLoops loops;
    private final Codec<T> codec;
    private final Receiver<T> receiver;
    private final NetClient client;
    private final NetServerOptions serverOptions = new NetServerOptions();
    private final Map<Line, Connection<T>> dialled = new ConcurrentHashMap<>();
    private final Map<Line, Long> pausesMs = new ConcurrentHashMap<>();
    private final Copier copier = new Copier(Monotonic::millis);
    private final QuickestPeer<T> quickest = new QuickestPeer<>(this::to);

    public Mesh(EventLoops loops, @Nullable Tls tls, Class<T> type, Receiver<T> receiver) {
        this(loops, tls, Codec.smile(type), receiver);
    }

    /** With {@code tls}, both ends of every connection must show a certificate of a trusted authority. */
    public Mesh(EventLoops loops, @Nullable Tls tls, Codec<T> codec, Receiver<T> receiver) {
        this.loops = loops;
        this.codec = codec;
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
        return on(new Line(address, false, false));
    }

    /** A second connection, for small messages that must not wait behind what is queued on the first. */
    public Connection<T> expressTo(String address) {
        return on(new Line(address, true, false));
    }

    /**
     * For heavy traffic: a connection on the caller's own loop for clients, so that no one thread at either end carries
     * it all. While that is not proven, or off such a loop, it gives {@link #to}.
     */
    public Connection<T> directlyTo(String address) {
        Context loop = loops.currentClientLoop();
        if (loop != null) {
            Connection<T> own = on(new Line(address, false, false, loop));
            if (own.proven()) {
                return own;
            }
            own.keepWatching();
        }
        return to(address);
    }

    private Connection<T> on(Line line) {
        Connection<T> known = dialled.get(line);
        if (known != null && !known.closed()) {
            return known;
        }
        return dialled.compute(line, (key, old) -> old == null || redialDue(key, old) ? dial(key) : old);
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

    /** {@linkplain Connection#sendTwice Sends} to the quickest address that is known to receive, or to all of them if none is. */
    public void sendToAny(List<String> addresses, T message) {
        Connection<T> connection = quickest.among(addresses);
        if (connection == null || !connection.sendTwice(message)) {
            addresses.forEach(address -> to(address).sendTwice(message));
        }
    }

    /** How many of the connections that this node has dialled are in good order. */
    public long provenCount() {
        return dialled.values().stream().filter(Connection::proven).count();
    }

    private Connection<T> dial(Line line) {
        String address = line.address();
        Context loop = line.loop() != null ? line.loop() : loops.next();
        Connection<T> connection = new Connection<>(loop, address, codec, receiver);
        Line second = new Line(address, line.express(), true);
        connection.useCopier(copier, message -> on(second).send(message));
        loop.runOnContext(ignored -> client.connect(Address.parse(address).socketAddress())
                .onComplete(connection::open, fault -> connection.close(fault.toString())));
        return connection;
    }

    private void accept(NetSocket socket) {
        VertxInternals.readOnceInATurn(socket);
        new Connection<>(Vertx.currentContext(), String.valueOf(socket.remoteAddress()), codec, receiver).open(socket);
    }
}
