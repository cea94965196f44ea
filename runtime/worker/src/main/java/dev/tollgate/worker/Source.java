package dev.tollgate.worker;

import dev.tollgate.relay.hop.Body;
import dev.tollgate.transport.Monotonic;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.buffer.Buffer;
import java.io.IOException;
import java.util.Arrays;
import java.util.Objects;
import java.util.Random;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The sending end of a stream. It makes up the bytes, and gives them out as they are released and asked for. */
final class Source {
    private static final long NEVER = Long.MAX_VALUE;

    /** A reader whose connection was closed for its certificates comes back for the rest. */
    private static final long AWAIT_READER_MS = 30_000;

    private static final int CHUNK_BYTES = 16 << 10;
    /** A small stream still flows all along, so that the work at its end can keep pace. */
    private static final int FEWEST_CHUNKS = 8;
    /** A prime, so that no two chunks of a stream are likely to be alike. */
    private static final int CYCLE_BYTES = 262_139;

    private static final byte[] NOISE = new byte[CYCLE_BYTES + CHUNK_BYTES];

    static {
        new Random().nextBytes(NOISE);
        // A reader that resumes gets chunks with other borders, so a byte must depend only on its position.
        System.arraycopy(NOISE, 0, NOISE, CYCLE_BYTES, CHUNK_BYTES);
    }

    private final long bytes;
    private final int offset;
    private final Consumer<Digest> sent;
    private final Runnable broken;
    private final Digest.Running digest = new Digest.Running();
    private long released;
    private long giveUpAtMs = NEVER;
    private @Nullable Reader reader;

    Source(String job, Job.Stream stream, Consumer<Digest> sent, Runnable broken) {
        this.sent = sent;
        this.broken = broken;
        bytes = stream.bytes();
        offset = Objects.hash(job, stream.id());
    }

    long bytes() {
        return bytes;
    }

    /** Lets this fraction of the stream go, counted from its start. */
    void release(double fraction) {
        released = fraction >= 1 ? bytes : (long) (bytes * fraction);
        if (reader != null) {
            reader.give();
        }
        if (Monotonic.millis() >= giveUpAtMs) {
            broken.run();
        }
    }

    /** Takes the place of any earlier reader. Null for a position that the stream has not reached. */
    @Nullable
    Body readFrom(long position) {
        if (position > digest.bytes()) {
            return null;
        }
        stop();
        giveUpAtMs = NEVER;
        reader = new Reader(position);
        return reader;
    }

    void stop() {
        if (reader != null) {
            reader.close();
        }
    }

    private final class Reader implements Body {
        private long position;
        private boolean closed;
        private @Nullable Promise<Buffer> wanted;

        Reader(long position) {
            this.position = position;
        }

        @Override
        public Future<Buffer> next(int unusedBytes) {
            if (position == bytes) {
                return Future.succeededFuture(Buffer.buffer());
            }
            Promise<Buffer> next = Promise.promise();
            wanted = next;
            give();
            return next.future();
        }

        @Override
        public void close() {
            if (!closed && position < bytes) {
                closed = true;
                giveUpAtMs = Monotonic.millis() + AWAIT_READER_MS;
                give();
            }
        }

        private void give() {
            Promise<Buffer> taker = wanted;
            int size = (int) Math.min(CHUNK_BYTES, released - position);
            long least = Math.max(1, Math.min(CHUNK_BYTES, bytes / FEWEST_CHUNKS));
            if (taker == null || (!closed && size < least && released < bytes)) {
                return;
            }
            wanted = null;
            if (closed) {
                taker.fail(new IOException("the job has stopped"));
                return;
            }
            int from = Math.floorMod(offset + position, CYCLE_BYTES);
            byte[] chunk = Arrays.copyOfRange(NOISE, from, from + size);
            position += size;
            if (position > digest.bytes()) {
                int repeated = size - (int) (position - digest.bytes());
                digest.add(repeated == 0 ? chunk : Arrays.copyOfRange(chunk, repeated, size));
                if (position == bytes) {
                    sent.accept(digest.digest());
                }
            }
            taker.complete(Buffer.buffer(chunk));
        }
    }
}
