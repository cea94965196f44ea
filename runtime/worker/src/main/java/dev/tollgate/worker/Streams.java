package dev.tollgate.worker;

import dev.tollgate.formats.Binary;
import dev.tollgate.transport.Address;
import dev.tollgate.transport.NodeConfig;
import dev.tollgate.transport.Tls;
import dev.tollgate.transport.Watched;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.ClientAuth;
import io.vertx.core.net.NetClient;
import io.vertx.core.net.NetClientOptions;
import io.vertx.core.net.NetServer;
import io.vertx.core.net.NetServerOptions;
import io.vertx.core.net.NetSocket;
import java.io.UncheckedIOException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The connections between workers: one for each hop of each stream. It holds a header, and then the bytes. */
final class Streams {
    private static final int MAX_HEADER_BYTES = 64 << 10;
    /** On loopback the emulator holds what is in flight, and the kernel would keep megabytes for each stalled stream. */
    private static final int LOOPBACK_BUFFER_BYTES = 64 << 10;

    record Header(String job, Job.Stream stream) {}

    /** A connection that is paused, with the bytes that came with its header. */
    record Inbound(Header header, Buffer first, NetSocket socket) {}

    private final Vertx vertx;
    private final Watched<NodeConfig> config;
    private final NetClient client;
    private final NetServerOptions serverOptions = new NetServerOptions();

    Streams(Vertx vertx, @Nullable Tls tls, Watched<NodeConfig> config) {
        this.vertx = vertx;
        this.config = config;
        NetClientOptions clientOptions = new NetClientOptions();
        if (tls == null) {
            clientOptions.setSendBufferSize(LOOPBACK_BUFFER_BYTES);
        } else {
            tls.secure(clientOptions.setHostnameVerificationAlgorithm("HTTPS"));
            tls.secure(serverOptions.setClientAuth(ClientAuth.REQUIRED));
        }
        client = vertx.createNetClient(clientOptions);
    }

    Future<NetServer> listen(Address address, Consumer<Inbound> taker) {
        return vertx.createNetServer(serverOptions)
                .connectHandler(socket -> readHeader(socket, taker))
                .listen(address.socketAddress());
    }

    /** Opens the stream's next hop. Orders name workers and never addresses, so a worker dials only its own peers. */
    Future<NetSocket> open(String job, Job.Stream stream) {
        String next = stream.ahead().get(0);
        String address = config.get().peers().stream()
                .filter(peer -> peer.name().equals(next) && peer.bulk() != null)
                .findFirst()
                .map(NodeConfig.Peer::bulk)
                .orElse(null);
        if (address == null) {
            return Future.failedFuture(next + " is not a worker of a neighbouring site");
        }
        byte[] header = Binary.encode(new Header(job, stream.afterOneHop()));
        return client.connect(Address.parse(address).socketAddress())
                .onSuccess(socket -> socket.exceptionHandler(reset -> socket.close())
                        .write(Buffer.buffer().appendInt(header.length).appendBytes(header)));
    }

    private static void readHeader(NetSocket socket, Consumer<Inbound> taker) {
        Buffer seen = Buffer.buffer();
        socket.exceptionHandler(reset -> socket.close()).handler(bytes -> {
            seen.appendBuffer(bytes);
            int length = seen.length() < Integer.BYTES ? MAX_HEADER_BYTES : seen.getInt(0);
            int end = Integer.BYTES + length;
            if (length < 0 || length > MAX_HEADER_BYTES) {
                socket.handler(null).close();
            } else if (seen.length() >= end) {
                socket.pause().handler(null);
                try {
                    Header header = Binary.decode(seen.getBytes(Integer.BYTES, end), Header.class);
                    taker.accept(new Inbound(header, seen.getBuffer(end, seen.length()), socket));
                } catch (UncheckedIOException unreadable) {
                    socket.close();
                }
            }
        });
    }
}
