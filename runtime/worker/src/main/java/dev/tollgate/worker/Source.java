package dev.tollgate.worker;

import dev.tollgate.relay.hop.Body;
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
final class Source implements Body {
    private static final int CHUNK_BYTES = 16 << 10;
    /** A small stream still flows all along, so that the work at its end can keep pace. */
    private static final int FEWEST_CHUNKS = 8;
    /** A prime, so that no two chunks of a stream are likely to be alike. */
    private static final int CYCLE_BYTES = 262_139;

    private static final byte[] NOISE = new byte[CYCLE_BYTES + CHUNK_BYTES];

    static {
        new Random().nextBytes(NOISE);
    }

    private final long bytes;
    private final int offset;
    private final Consumer<Digest> sent;
    private final Runnable broken;
    private final Digest.Running digest = new Digest.Running();
    private long released;
    private boolean closed;
    private @Nullable Promise<Buffer> wanted;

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
        give();
    }

    @Override
    public Future<Buffer> next(int unusedBytes) {
        if (finished()) {
            return Future.succeededFuture(Buffer.buffer());
        }
        Promise<Buffer> next = Promise.promise();
        wanted = next;
        give();
        return next.future();
    }

    @Override
    public void close() {
        if (!closed && !finished()) {
            closed = true;
            broken.run();
            give();
        }
    }

    private boolean finished() {
        return digest.bytes() == bytes;
    }

    private void give() {
        Promise<Buffer> taker = wanted;
        int size = (int) Math.min(CHUNK_BYTES, released - digest.bytes());
        long least = Math.max(1, Math.min(CHUNK_BYTES, bytes / FEWEST_CHUNKS));
        if (taker == null || (!closed && size < least && released < bytes)) {
            return;
        }
        wanted = null;
        if (closed) {
            taker.fail(new IOException("the job has stopped"));
            return;
        }
        int from = Math.floorMod(offset + digest.bytes(), CYCLE_BYTES);
        byte[] chunk = Arrays.copyOfRange(NOISE, from, from + size);
        digest.add(chunk);
        if (finished()) {
            sent.accept(digest.digest());
        }
        taker.complete(Buffer.buffer(chunk));
    }
}
