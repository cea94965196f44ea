package dev.tollgate.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.ssl.DelegatingSslContext;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.OpenSslSessionContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.vertx.core.net.SSLEngineOptions;
import io.vertx.core.spi.tls.DefaultSslContextFactory;
import io.vertx.core.spi.tls.SslContextFactory;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;

/** Has Vert.x list each of a server's or a client's connections in {@link OpenConnections}, so that no port can forget to. */
final class ListingEngineOptions extends SSLEngineOptions {
    private final OpenConnections connections;
    private final OpenConnections.Kind ifDialled;

    ListingEngineOptions(OpenConnections connections, OpenConnections.Kind ifDialled) {
        this.connections = connections;
        this.ifDialled = ifDialled;
    }

    @Override
    public SSLEngineOptions copy() {
        return new ListingEngineOptions(connections, ifDialled);
    }

    @Override
    public SslContextFactory sslContextFactory() {
        // The JDK's own handshakes cost so much that a burst of them fills a core.
        return new DefaultSslContextFactory(OpenSsl.isAvailable() ? SslProvider.OPENSSL : SslProvider.JDK, true) {
            @Override
            public SslContext create() throws SSLException {
                return new Listing(super.create());
            }
        };
    }

    private final class Listing extends DelegatingSslContext {
        Listing(SslContext context) {
            super(context);
            if (context.isClient()) {
                // A resumed session bears its first certificates, so after a revocation each new try would be closed
                // too.
                // The JDK's cache cannot be turned off.
                context.sessionContext().setSessionTimeout(1);
                if (context.sessionContext() instanceof OpenSslSessionContext sessions) {
                    sessions.setSessionCacheEnabled(false);
                }
            }
        }

        @Override
        protected void initEngine(SSLEngine engine) {}

        @Override
        protected void initHandler(SslHandler handler) {
            var unused = handler.handshakeFuture().addListener(handshake -> {
                if (handshake.isSuccess()) {
                    list((Channel) handshake.getNow(), handler);
                }
            });
        }

        private void list(Channel channel, SslHandler handler) {
            connections.add(handler.engine(), ifDialled, () -> close(channel, handler));
            var unused = channel.closeFuture().addListener(closed -> connections.remove(handler.engine()));
        }
    }

    /** A request may have come with the handshake's last message, and a closed channel would still pass it on. */
    private static void close(Channel channel, SslHandler handler) {
        if (!channel.eventLoop().inEventLoop()) {
            channel.eventLoop().execute(() -> close(channel, handler));
        } else if (channel.isOpen()) {
            String name = channel.pipeline().context(handler).name();
            channel.pipeline().addAfter(name, null, new SimpleChannelInboundHandler<Object>() {
                @Override
                protected void channelRead0(ChannelHandlerContext context, Object dropped) {}
            });
            VertxInternals.closeAtOnce(channel);
        }
    }
}
