package dev.tollgate.testbed.wan;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.SocketChannel;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Reads one socket into a pipe, and writes what arrives to the other. It reads no faster than the route sends. */
@SuppressWarnings("FutureReturnValueIgnored") // A socket that fails is closed, and that is relayed.
final class ByteForwarder extends SimpleChannelInboundHandler<ByteBuf> {
    /** As TCP's window: the most that may be on its way, or waiting for a cut to heal or the receiver to read. */
    private static final int WINDOW_BYTES = 16 << 20;

    /** A short queue on the links shares them fairly among connections. */
    private static final long QUEUE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private final SocketChannel source;
    private final SocketChannel sink;
    private final ChannelFuture sinkConnected;
    private final Pipe pipe;
    private final WanAlarms alarms;
    private long unwrittenBytes;
    private boolean pacing;

    ByteForwarder(SocketChannel source, ChannelFuture sinkConnected, Pipe pipe, WanAlarms alarms) {
        this.source = source;
        this.sink = (SocketChannel) sinkConnected.channel();
        this.sinkConnected = sinkConnected;
        this.pipe = pipe;
        this.alarms = alarms;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf buffer) {
        byte[] bytes = ByteBufUtil.getBytes(buffer);
        unwrittenBytes += bytes.length;
        send(
                bytes.length,
                channel -> channel.writeAndFlush(Unpooled.wrappedBuffer(bytes)).addListener(written -> {
                    unwrittenBytes -= bytes.length;
                    throttle();
                }));
        pace();
        throttle();
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent) {
            sendAfterData(() -> sink.shutdownOutput().addListener(done -> closeIfShutDown(sink)));
            closeIfShutDown(source);
        }
    }

    @Override
    public void channelUnregistered(ChannelHandlerContext context) {
        sendAfterData(sink::close);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable reset) {
        source.close();
    }

    private void send(int bytes, Consumer<Channel> arrival) {
        pipe.send(bytes, () -> sinkConnected.addListener(done -> arrival.accept(sink)));
    }

    private void sendAfterData(Runnable arrival) {
        send(0, channel -> channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(flushed -> arrival.run()));
    }

    private void pace() {
        if (!pacing && pipe.sentAtNanos() - System.nanoTime() > QUEUE_NANOS) {
            pacing = true;
            alarms.at(pipe.sentAtNanos() - QUEUE_NANOS / 2, () -> {
                pacing = false;
                throttle();
            });
        }
    }

    private void throttle() {
        source.config().setAutoRead(!pacing && unwrittenBytes < WINDOW_BYTES);
    }

    private static void closeIfShutDown(SocketChannel channel) {
        if (channel.isShutdown()) {
            channel.close();
        }
    }
}
