package dev.tollgate.replica.raft.ratis;

import dev.tollgate.replica.wire.SharedPort;
import dev.tollgate.replica.wire.Wire;
import dev.tollgate.replica.wire.WireTls;
import dev.tollgate.transport.Handshakes;
import org.apache.ratis.thirdparty.io.netty.channel.Channel;
import org.apache.ratis.thirdparty.io.netty.channel.ChannelHandlerContext;
import org.apache.ratis.thirdparty.io.netty.channel.ChannelInboundHandlerAdapter;
import org.apache.ratis.thirdparty.io.netty.channel.ServerChannel;
import org.apache.ratis.thirdparty.io.netty.channel.group.ChannelGroup;
import org.apache.ratis.thirdparty.io.netty.channel.group.DefaultChannelGroup;
import org.apache.ratis.thirdparty.io.netty.util.AttributeKey;
import org.apache.ratis.thirdparty.io.netty.util.concurrent.ImmediateEventExecutor;
import org.jspecify.annotations.Nullable;

/**
 * Ends every connection to the Raft port as that port closes. gRPC's own order to close is lost on a connection that it
 * is still setting up, and Ratis then waits for as long as the caller stays.
 */
public final class RaftListener extends ChannelInboundHandlerAdapter {
    private static final AttributeKey<Handshakes<Channel>> HANDSHAKES = AttributeKey.valueOf("handshakes");

    private final ChannelGroup accepted = new DefaultChannelGroup(ImmediateEventExecutor.INSTANCE);

    private RaftListener() {}

    public static ServerChannel newChannel(@Nullable WireTls tls, Wire.Receiver wires) {
        ServerChannel channel = new SharedPort(tls, wires);
        if (tls != null) {
            channel.attr(HANDSHAKES).set(new Handshakes<>(RaftListener::closeSoon));
        }
        channel.pipeline().addLast(new RaftListener());
        return channel;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object connection) {
        Channel channel = (Channel) connection;
        Handshakes<Channel> handshakes = context.channel().attr(HANDSHAKES).get();
        if (handshakes != null) {
            if (!handshakes.admit(channel)) {
                channel.unsafe().closeForcibly();
                return;
            }
            var unused = channel.closeFuture().addListener(closed -> handshakes.ended(channel));
        }
        context.fireChannelRead(channel);
        accepted.add(channel);
    }

    /** Call it once a connection that this port has accepted has shown its certificate. */
    static void handshakeSucceeded(Channel connection) {
        connection.parent().attr(HANDSHAKES).get().ended(connection);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        accepted.forEach(RaftListener::closeSoon);
        context.fireChannelInactive();
    }

    /** A plain close would pass through gRPC, which lets the open calls go on. */
    static void closeAtOnce(Channel connection) {
        connection.unsafe().close(connection.voidPromise());
    }

    private static void closeSoon(Channel connection) {
        connection.eventLoop().execute(() -> closeAtOnce(connection));
    }
}
