package dev.tollgate.replica.raft.ratis;

import dev.tollgate.replica.wire.WireTls;
import dev.tollgate.transport.OpenConnections;
import dev.tollgate.transport.Tls;
import javax.net.ssl.SSLEngine;
import org.apache.ratis.grpc.GrpcTlsConfig;
import org.apache.ratis.grpc.GrpcUtil;
import org.apache.ratis.thirdparty.io.netty.channel.Channel;
import org.apache.ratis.thirdparty.io.netty.channel.ChannelHandlerContext;
import org.apache.ratis.thirdparty.io.netty.channel.SimpleChannelInboundHandler;
import org.apache.ratis.thirdparty.io.netty.channel.SingleThreadEventLoop;
import org.apache.ratis.thirdparty.io.netty.handler.ssl.DelegatingSslContext;
import org.apache.ratis.thirdparty.io.netty.handler.ssl.OpenSsl;
import org.apache.ratis.thirdparty.io.netty.handler.ssl.OpenSslSessionContext;
import org.apache.ratis.thirdparty.io.netty.handler.ssl.SslContext;
import org.apache.ratis.thirdparty.io.netty.handler.ssl.SslHandler;
import org.apache.ratis.thirdparty.io.netty.handler.ssl.SslProvider;
import org.apache.ratis.thirdparty.io.netty.util.internal.ThreadExecutorMap;

/**
 * TLS for both ends of every connection to a Raft port, each of which it lists in {@link OpenConnections}. Ratis has a
 * Netty of its own, so it cannot share the code that does this for Vert.x.
 */
public final class RaftTls extends DelegatingSslContext {
    private final OpenConnections connections;

    private RaftTls(SslContext context, Tls tls) {
        super(context);
        connections = tls.connections();
    }

    public static SslContext forServer(Tls tls) {
        return new RaftTls(GrpcUtil.buildSslContextForServer(configOf(tls)), tls);
    }

    public static SslContext forClient(Tls tls) {
        return new RaftTls(clientContext(tls), tls);
    }

    public static WireTls forWires(Tls tls) {
        return new WireTls(GrpcUtil.buildSslContextForServer(configOf(tls)), clientContext(tls), tls.connections());
    }

    /** A resumed session bears its first certificates, so after a revocation each new try would be closed too. */
    private static SslContext clientContext(Tls tls) {
        SslContext context = GrpcUtil.buildSslContextForClient(configOf(tls));
        context.sessionContext().setSessionTimeout(1); // The JDK's cache cannot be turned off.
        if (context.sessionContext() instanceof OpenSslSessionContext sessions) {
            sessions.setSessionCacheEnabled(false);
        }
        return context;
    }

    /** Both ends show a certificate. Native handshakes cost a fraction of the JDK's. */
    private static GrpcTlsConfig configOf(Tls tls) {
        return GrpcTlsConfig.newBuilder()
                .setKeyManager(tls.keyManager())
                .setTrustManager(tls.trustManager())
                .setMutualTls(true)
                .setSslProvider(OpenSsl.isAvailable() ? SslProvider.OPENSSL : SslProvider.JDK)
                .build();
    }

    /**
     * Ratis gives no access to the channels that it dials. But gRPC asks for an engine on the channel's own loop, and has
     * put it into the channel by that loop's next task.
     */
    @Override
    protected void initEngine(SSLEngine engine) {
        SingleThreadEventLoop loop = (SingleThreadEventLoop) ThreadExecutorMap.currentExecutor();
        loop.execute(() -> loop.registeredChannelsIterator().forEachRemaining(channel -> {
            SslHandler handler = channel.pipeline().get(SslHandler.class);
            if (handler != null && handler.engine().equals(engine)) {
                listAfterHandshake(channel, handler);
            }
        }));
    }

    private void listAfterHandshake(Channel channel, SslHandler handler) {
        var unused = handler.handshakeFuture().addListener(handshake -> {
            if (handshake.isSuccess()) {
                if (isServer()) {
                    RaftListener.handshakeSucceeded(channel);
                }
                connections.add(handler.engine(), () -> close(channel, handler));
                var ignored = channel.closeFuture().addListener(closed -> connections.remove(handler.engine()));
            }
        });
    }

    /** A call may have come with the handshake's last message, and a closed channel would still pass it on. */
    private static void close(Channel channel, SslHandler handler) {
        if (!channel.eventLoop().inEventLoop()) {
            channel.eventLoop().execute(() -> close(channel, handler));
        } else if (channel.isOpen()) {
            String name = channel.pipeline().context(handler).name();
            channel.pipeline().addAfter(name, null, new SimpleChannelInboundHandler<Object>() {
                @Override
                protected void channelRead0(ChannelHandlerContext context, Object dropped) {}
            });
            RaftListener.closeAtOnce(channel);
        }
    }
}
