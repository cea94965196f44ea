package dev.tollgate.replica.raft.replication;

import dev.tollgate.replica.wire.Wire;
import dev.tollgate.replica.wire.WireTls;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.thirdparty.com.google.protobuf.Int64Value;
import org.jspecify.annotations.Nullable;

/** The leader's end of a wire, whose other end is a {@code WireService}. The follower first says which process it is. */
public final class WireLine implements Line, Wire.Receiver {
    private static final long ANSWER_NANOS = TimeUnit.SECONDS.toNanos(3);

    private final Listener listener;
    private final Wire wire;

    /** The greeting is the first answer that is owed. */
    private final AtomicInteger owed = new AtomicInteger(1);

    private volatile long owedSinceNanos = System.nanoTime();
    private volatile @Nullable Long incarnation;

    public WireLine(InetSocketAddress address, @Nullable WireTls tls, Listener listener) throws IOException {
        this.listener = listener;
        wire = Wire.dial(address, tls, this);
    }

    /** Of the follower's process. Null until it has said. */
    @Nullable
    Long incarnation() {
        return incarnation;
    }

    boolean isIdle() {
        return owed.get() == 0;
    }

    /** Whether it has owed an answer, and given none, for so long that it may be cut. */
    boolean isOverdue() {
        return !isIdle() && System.nanoTime() - owedSinceNanos > ANSWER_NANOS;
    }

    @Override
    public boolean isReady() {
        return wire.isDrained();
    }

    @Override
    public void send(AppendEntriesRequestProto request) {
        if (owed.getAndIncrement() == 0) {
            owedSinceNanos = System.nanoTime();
        }
        wire.send(request);
    }

    @Override
    public void close() {
        wire.close();
    }

    @Override
    public void opened(Wire open) {}

    @Override
    public void received(Wire from, ByteBuffer message) throws IOException {
        owedSinceNanos = System.nanoTime();
        owed.decrementAndGet();
        if (incarnation == null) {
            incarnation = Int64Value.parseFrom(message).getValue();
            listener.opened();
        } else {
            listener.answered(this, AppendEntriesReplyProto.parseFrom(message));
        }
    }

    @Override
    public void closed(Wire closed, Throwable cause) {
        listener.broke(this, cause);
    }
}
