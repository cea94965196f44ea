package dev.tollgate.replica.refill;

import dev.tollgate.replica.refill.Protocol.Listing;
import dev.tollgate.replica.refill.Protocol.Piece;
import dev.tollgate.replica.store.Position;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import org.apache.ratis.thirdparty.io.grpc.CallOptions;
import org.apache.ratis.thirdparty.io.grpc.ManagedChannel;
import org.apache.ratis.thirdparty.io.grpc.MethodDescriptor;
import org.apache.ratis.thirdparty.io.grpc.stub.ClientCalls;

/** Another replica, as a place to copy from. It has a connection of its own, so that no Raft call queues behind it. */
final class RefillSource implements AutoCloseable {
    /** This bounds the memory at both ends: 16 MB, which fills 1 Gbit/s at a round trip of 130 ms. */
    private static final int PIECES_IN_FLIGHT = 64;

    private static final Duration LIST_TIMEOUT = Duration.ofSeconds(5);

    /** A whole window must cross in this time, so a link needs 7 Mbit/s. */
    private static final Duration PIECE_TIMEOUT = Duration.ofSeconds(20);

    private final String name;
    private final ManagedChannel channel;
    private final Future<Listing> listing;

    /** Begins to ask for its latest checkpoint. */
    RefillSource(String name, ManagedChannel channel, String group) {
        this.name = name;
        this.channel = channel;
        listing = call(Protocol.LIST, new Listing.Request(group), LIST_TIMEOUT);
    }

    String name() {
        return name;
    }

    Listing listing() throws IOException, InterruptedException {
        return await(listing);
    }

    void copy(String file, long from, long to, OutputStream out, IntConsumer progress)
            throws IOException, InterruptedException {
        Position position = listing().position();
        Queue<Future<Piece>> window = new ArrayDeque<>();
        for (long next = from; next < to || !window.isEmpty(); ) {
            if (next < to && window.size() < PIECES_IN_FLIGHT) {
                window.add(call(Protocol.READ, new Piece.Request(position, file, next), PIECE_TIMEOUT));
                next += Protocol.PIECE_BYTES;
            } else {
                byte[] bytes = await(window.remove()).bytes();
                out.write(bytes);
                progress.accept(bytes.length);
            }
        }
    }

    private <Q, A> Future<A> call(MethodDescriptor<Q, A> method, Q request, Duration timeout) {
        CallOptions options = CallOptions.DEFAULT.withDeadlineAfter(timeout.toMillis(), TimeUnit.MILLISECONDS);
        return ClientCalls.futureUnaryCall(channel.newCall(method, options), request);
    }

    private <T> T await(Future<T> answer) throws FailedException, InterruptedException {
        try {
            return answer.get();
        } catch (ExecutionException fault) {
            throw new FailedException(name + " fails with " + fault.getCause());
        }
    }

    @Override
    public void close() {
        channel.shutdownNow();
    }

    /** The fault is the source's or the network's, and not this disk's, so it is worth trying again. */
    static final class FailedException extends IOException {
        private static final long serialVersionUID = 1;

        FailedException(String message) {
            super(message);
        }
    }
}
