package dev.tollgate.replica.raft;

import org.apache.ratis.thirdparty.io.netty.channel.Channel;
import org.apache.ratis.thirdparty.io.netty.channel.ChannelHandlerContext;
import org.apache.ratis.thirdparty.io.netty.channel.ChannelInboundHandlerAdapter;
import org.apache.ratis.thirdparty.io.netty.channel.ServerChannel;
import org.apache.ratis.thirdparty.io.netty.channel.group.ChannelGroup;
import org.apache.ratis.thirdparty.io.netty.channel.group.DefaultChannelGroup;
import org.apache.ratis.thirdparty.io.netty.channel.socket.nio.NioServerSocketChannel;
import org.apache.ratis.thirdparty.io.netty.util.concurrent.ImmediateEventExecutor;

/**
 * Ends every connection to the Raft port as that port closes. gRPC's own order to close is lost on a connection that it
 * is still setting up, and Ratis then waits for as long as the caller stays.
 */
final class RaftListener extends ChannelInboundHandlerAdapter {
    private final ChannelGroup accepted = new DefaultChannelGroup(ImmediateEventExecutor.INSTANCE);

    private RaftListener() {}

    static ServerChannel newChannel() {
        ServerChannel channel = new NioServerSocketChannel();
        channel.pipeline().addLast(new RaftListener());
        return channel;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object connection) {
        context.fireChannelRead(connection);
        accepted.add((Channel) connection);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        accepted.forEach(connection -> connection.eventLoop().execute(() -> closeAtOnce(connection)));
        context.fireChannelInactive();
    }

    /** A plain close would pass through gRPC, which lets the open calls go on. */
    static void closeAtOnce(Channel connection) {
        connection.unsafe().close(connection.voidPromise());
    }
}
