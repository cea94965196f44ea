package dev.tollgate.replica.refill;

import dev.tollgate.replica.refill.Protocol.Listing;
import dev.tollgate.replica.refill.Protocol.Piece;
import dev.tollgate.replica.store.Checksum;
import dev.tollgate.replica.store.Manifest;
import dev.tollgate.replica.store.Position;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import org.apache.ratis.thirdparty.io.grpc.CallOptions;
import org.apache.ratis.thirdparty.io.grpc.ManagedChannel;
import org.apache.ratis.thirdparty.io.grpc.MethodDescriptor;
import org.apache.ratis.thirdparty.io.grpc.stub.ClientCalls;
import org.jspecify.annotations.Nullable;

/** Another replica, as a place to copy from. It has a connection of its own, so that no Raft call queues behind it. */
final class RefillSource implements AutoCloseable {
    /** This bounds the memory at both ends: 16 MB, which fills 1 Gbit/s at a round trip of 130 ms. */
    private static final int PIECES_IN_FLIGHT = 64;

    private static final Duration LIST_TIMEOUT = Duration.ofSeconds(5);

    /** A whole window must cross in this time, so a link needs 7 Mbit/s. */
    private static final Duration PIECE_TIMEOUT = Duration.ofSeconds(20);

    /** The bytes of a file from one offset up to another. */
    record Range(String file, long from, long to) {}

    private final String name;
    private final ManagedChannel channel;
    private final String group;
    private final Future<Listing> firstPage;
    private @Nullable Listing listing;

    /** Begins to ask for its latest checkpoint. */
    RefillSource(String name, ManagedChannel channel, String group) {
        this.name = name;
        this.channel = channel;
        this.group = group;
        firstPage = page(null);
    }

    String name() {
        return name;
    }

    /** All the pages in one. */
    Listing listing() throws IOException, InterruptedException {
        if (listing == null) {
            Listing page = await(firstPage);
            Map<String, Checksum> files = new TreeMap<>(page.manifest().files());
            while (page.next() != null) {
                page = await(page(page.next()));
                files.putAll(page.manifest().files());
            }
            listing = new Listing(page.position(), new Manifest(files), null);
        }
        return listing;
    }

    /** The release before this one answers with all its files, which may be far more than gRPC takes by default. */
    private Future<Listing> page(Listing.@Nullable Cursor cursor) {
        CallOptions options = within(LIST_TIMEOUT).withMaxInboundMessageSize(Integer.MAX_VALUE);
        return call(Protocol.LIST, new Listing.Request(group, Protocol.PAGE_FILES, cursor), options);
    }

    Reader read(List<Range> ranges) throws IOException, InterruptedException {
        return new Reader(listing().position(), ranges.iterator());
    }

    /** Gives the ranges in their order. It asks ahead across them, so that a small file costs no round trip of its own. */
    final class Reader {
        private final Position position;
        private final Iterator<Range> ranges;
        private final Queue<Future<Piece>> window = new ArrayDeque<>();
        private Range unasked = new Range("", 0, 0);

        private Reader(Position position, Iterator<Range> ranges) {
            this.position = position;
            this.ranges = ranges;
        }

        /** The range must be the next of those that it was given. */
        void copy(Range range, OutputStream out, IntConsumer progress) throws IOException, InterruptedException {
            for (long offset = range.from; offset < range.to; offset += Protocol.PIECE_BYTES) {
                fillWindow();
                byte[] bytes = await(window.remove()).bytes();
                // The open segment has grown since the checkpoint.
                int length = (int) Math.min(bytes.length, range.to - offset);
                out.write(bytes, 0, length);
                progress.accept(length);
            }
        }

        private void fillWindow() {
            while (window.size() < PIECES_IN_FLIGHT && (unasked.from < unasked.to || ranges.hasNext())) {
                if (unasked.from < unasked.to) {
                    Piece.Request request = new Piece.Request(position, unasked.file, unasked.from);
                    window.add(call(Protocol.READ, request, within(PIECE_TIMEOUT)));
                    unasked = new Range(unasked.file, unasked.from + Protocol.PIECE_BYTES, unasked.to);
                } else {
                    unasked = ranges.next();
                }
            }
        }
    }

    private static CallOptions within(Duration timeout) {
        return CallOptions.DEFAULT.withDeadlineAfter(timeout.toMillis(), TimeUnit.MILLISECONDS);
    }

    private <Q, A> Future<A> call(MethodDescriptor<Q, A> method, Q request, CallOptions options) {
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
