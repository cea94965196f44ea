package dev.tollgate.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.MaxMessagesRecvByteBufAllocator;
import io.netty.channel.nio.AbstractNioChannel;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.impl.transports.TransportInternal;
import io.vertx.core.internal.net.NetSocketInternal;
import io.vertx.core.net.NetSocket;
import io.vertx.core.net.impl.ConnectionBase;
import io.vertx.core.transport.Transport;
import java.nio.channels.SelectableChannel;

/** All that leans on Vert.x beyond its public API. Each names the test that fails if an upgrade changes it. */
public final class VertxInternals {
    /** The logger that reports a slow event loop. See {@code MeshTest.vertxStillReportsASlowLoopUnderThatName}. */
    public static final String SLOW_LOOP_LOGGER = "io.vertx.core.impl.BlockedThreadChecker";

    private VertxInternals() {}

    /**
     * By default a connection is read 16 times in its turn, and an echo then waits behind megabytes of queries. See
     * {@code MeshTest.aBacklogOnOneConnectionLetsItsLoopDoOtherWork}.
     */
    static void readOnceInATurn(NetSocket socket) {
        contextOf(socket)
                .channel()
                .config()
                .<MaxMessagesRecvByteBufAllocator>getRecvByteBufAllocator()
                .maxMessagesPerRead(1);
    }

    /**
     * A plain close first waits for unsent bytes, which on a dead path never leave. See {@code
     * MeshTest.aDroppedConnectionDoesNotWaitForItsUnsentBytes}.
     */
    static void closeAtOnce(NetSocket socket) {
        closeAtOnce(contextOf(socket).channel());
    }

    /** The same for HTTP. See {@code StalledReadersTest.slotsEndWithTheLease}. */
    public static void closeAtOnce(HttpConnection connection) {
        closeAtOnce(channelOf(connection));
    }

    /** It also closes one that has no handlers yet. */
    static void closeAtOnce(Channel channel) {
        if (channel.eventLoop().inEventLoop()) {
            channel.unsafe().close(channel.voidPromise());
        } else {
            channel.eventLoop().execute(() -> closeAtOnce(channel));
        }
    }

    /** See {@code ClientConnectionsTest}. */
    static Channel channelOf(HttpConnection connection) {
        return ((ConnectionBase) connection).channel();
    }

    static Channel channelOf(NetSocket socket) {
        return contextOf(socket).channel();
    }

    /** See {@code WorkerLossTest}. */
    static SelectableChannel selectableOf(NetSocket socket) {
        return ((AbstractNioChannel) contextOf(socket).channel()).unsafe().ch();
    }

    static Transport transportOf(Doorway doorway) {
        return new TransportInternal("nio", true, null, doorway);
    }

    /**
     * Whether 64 KiB of answers wait to be sent. See {@code
     * StalledReadersTest.oneThatSendsRequestsAndTakesNoAnswersIsDropped}.
     */
    public static boolean isBackedUp(HttpConnection connection) {
        return !channelOf(connection).isWritable();
    }

    private static ChannelHandlerContext contextOf(NetSocket socket) {
        return ((NetSocketInternal) socket).channelHandlerContext();
    }
}
