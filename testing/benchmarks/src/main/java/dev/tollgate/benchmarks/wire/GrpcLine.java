package dev.tollgate.benchmarks.wire;

import dev.tollgate.formats.Binary;
import dev.tollgate.server.routing.Envelope;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.ratis.thirdparty.io.grpc.CallOptions;
import org.apache.ratis.thirdparty.io.grpc.ManagedChannel;
import org.apache.ratis.thirdparty.io.grpc.MethodDescriptor;
import org.apache.ratis.thirdparty.io.grpc.Server;
import org.apache.ratis.thirdparty.io.grpc.ServerServiceDefinition;
import org.apache.ratis.thirdparty.io.grpc.netty.NettyChannelBuilder;
import org.apache.ratis.thirdparty.io.grpc.netty.NettyServerBuilder;
import org.apache.ratis.thirdparty.io.grpc.stub.ClientCalls;
import org.apache.ratis.thirdparty.io.grpc.stub.ServerCalls;
import org.apache.ratis.thirdparty.io.grpc.stub.StreamObserver;
import org.apache.ratis.thirdparty.io.netty.channel.EventLoopGroup;
import org.apache.ratis.thirdparty.io.netty.channel.nio.NioEventLoopGroup;
import org.apache.ratis.thirdparty.io.netty.channel.socket.nio.NioSocketChannel;

/** The same over one gRPC stream, by the gRPC that Ratis brings, with no thread hops and the shortest keep-alive. */
@SuppressWarnings("deprecation")
final class GrpcLine implements Line {
    private static final int WINDOW_BYTES = 16 << 20;
    private static final MethodDescriptor<List<Envelope>, List<Envelope>> ECHO = MethodDescriptor.newBuilder(
                    new Runs(), new Runs())
            .setType(MethodDescriptor.MethodType.BIDI_STREAMING)
            .setFullMethodName("mesh/echo")
            .build();

    private final EventLoopGroup loop = new NioEventLoopGroup(1);
    private final Queue<Envelope> queue = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean flushDue = new AtomicBoolean();
    private final boolean inRuns;
    private final Server server;
    private final ManagedChannel channel;
    private final StreamObserver<List<Envelope>> out;
    private volatile boolean failed;

    /** With {@code inRuns} it gathers messages as the mesh does. Without, each is a gRPC message. */
    GrpcLine(boolean inRuns, int listenPort, int dialPort, Consumer<Envelope> atServer, Consumer<Envelope> back)
            throws IOException {
        this.inRuns = inRuns;
        server = NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), listenPort))
                .directExecutor()
                .flowControlWindow(WINDOW_BYTES)
                .permitKeepAliveTime(1, TimeUnit.MILLISECONDS)
                .addService(ServerServiceDefinition.builder("mesh")
                        .addMethod(
                                ECHO,
                                ServerCalls.asyncBidiStreamingCall(replies -> observer(run -> {
                                    run.forEach(atServer);
                                    replies.onNext(run);
                                })))
                        .build())
                .build()
                .start();
        channel = NettyChannelBuilder.forAddress("127.0.0.1", dialPort)
                .usePlaintext()
                .directExecutor()
                .eventLoopGroup(loop)
                .channelType(NioSocketChannel.class)
                .flowControlWindow(WINDOW_BYTES)
                .keepAliveTime(200, TimeUnit.MILLISECONDS)
                .keepAliveTimeout(400, TimeUnit.MILLISECONDS)
                .build();
        out = ClientCalls.asyncBidiStreamingCall(
                channel.newCall(ECHO, CallOptions.DEFAULT), observer(run -> run.forEach(back)));
    }

    @Override
    public void send(Envelope message) {
        queue.add(message);
        if (flushDue.compareAndSet(false, true)) {
            loop.execute(this::flush);
        }
    }

    private void flush() {
        flushDue.set(false);
        while (!queue.isEmpty()) {
            out.onNext(Stream.generate(queue::poll)
                    .takeWhile(Objects::nonNull)
                    .limit(inRuns ? 256 : 1)
                    .toList());
        }
    }

    @Override
    public boolean doubtful() {
        return failed;
    }

    @Override
    public void close() {
        channel.shutdownNow();
        server.shutdownNow();
        var unused = loop.shutdownGracefully();
    }

    private StreamObserver<List<Envelope>> observer(Consumer<List<Envelope>> next) {
        return new StreamObserver<>() {
            @Override
            public void onNext(List<Envelope> run) {
                next.accept(run);
            }

            @Override
            public void onError(Throwable fault) {
                failed = true;
            }

            @Override
            public void onCompleted() {}
        };
    }

    private static final class Runs implements MethodDescriptor.Marshaller<List<Envelope>> {
        @Override
        public InputStream stream(List<Envelope> run) {
            Iterator<Envelope> rest = run.iterator();
            return new ByteArrayInputStream(
                    Binary.encodeRun(() -> rest.hasNext() ? rest.next() : null, Integer.MAX_VALUE));
        }

        @Override
        public List<Envelope> parse(InputStream bytes) {
            try {
                return Binary.decodeRun(bytes.readAllBytes(), Envelope.class);
            } catch (IOException fault) {
                throw new UncheckedIOException(fault);
            }
        }
    }
}
