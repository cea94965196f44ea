package dev.tollgate.transport;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.vertx.core.impl.transports.NioTransport;
import io.vertx.core.net.TcpConfig;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Shows {@link ClientConnections} or {@link Handshakes} each socket as it is accepted.
 * Vert.x itself tells of one only after its handshake,
 * and by then idle callers may have taken every file descriptor. See {@code ClientConnectionsTest}.
 */
final class Doorway extends NioTransport {
    private final Map<Integer, ClientConnections> byPort = new ConcurrentHashMap<>();
    private final Map<Integer, Handshakes<Channel>> handshakesByPort = new ConcurrentHashMap<>();

    /** For a port that asks for certificates. */
    void guard(int port, Handshakes<Channel> handshakes) {
        handshakesByPort.put(port, handshakes);
    }

    void guard(int port, ClientConnections connections) {
        byPort.put(port, connections);
    }

    @Override
    public void configure(TcpConfig config, boolean domainSocket, ServerBootstrap bootstrap) {
        super.configure(config, domainSocket, bootstrap);
        bootstrap.handler(new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext server, Object accepted) {
                Channel channel = (Channel) accepted;
                int port = ((InetSocketAddress) server.channel().localAddress()).getPort();
                Handshakes<Channel> handshakes = handshakesByPort.get(port);
                if (handshakes != null) {
                    if (!handshakes.admit(channel)) {
                        channel.unsafe().closeForcibly();
                        return;
                    }
                    var unused = channel.closeFuture().addListener(closed -> handshakes.ended(channel));
                }
                ClientConnections guard = byPort.get(port);
                if (guard == null) {
                    server.fireChannelRead(channel);
                } else if (guard.admit(channel)) {
                    server.fireChannelRead(channel);
                    var unused = channel.closeFuture().addListener(closed -> guard.closed(channel));
                } else {
                    channel.unsafe().closeForcibly();
                }
            }
        });
    }
}
