package dev.tollgate.worker;

import io.vertx.core.buffer.Buffer;
import io.vertx.core.net.NetSocket;
import java.util.Arrays;
import java.util.Objects;
import java.util.Random;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The sending end of a stream. It makes up the bytes, and sends them as they are released and the link takes them. */
final class Source {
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
    private final Digest.Running digest = new Digest.Running();
    private long released;
    private @Nullable NetSocket socket;

    Source(String job, Job.Stream stream, Consumer<Digest> sent) {
        this.sent = sent;
        bytes = stream.bytes();
        offset = Objects.hash(job, stream.id());
    }

    void connected(NetSocket opened) {
        socket = opened;
        opened.drainHandler(ignored -> send());
        send();
    }

    /** Lets this fraction of the stream go, counted from its start. */
    void release(double fraction) {
        released = fraction >= 1 ? bytes : (long) (bytes * fraction);
        send();
    }

    boolean finished() {
        return digest.bytes() == bytes;
    }

    private void send() {
        long least = Math.max(1, Math.min(CHUNK_BYTES, bytes / FEWEST_CHUNKS));
        while (socket != null && !finished() && !socket.writeQueueFull()) {
            int size = (int) Math.min(CHUNK_BYTES, released - digest.bytes());
            if (size < least && released < bytes) {
                return;
            }
            int from = Math.floorMod(offset + digest.bytes(), CYCLE_BYTES);
            byte[] chunk = Arrays.copyOfRange(NOISE, from, from + size);
            digest.add(chunk);
            boolean last = finished();
            socket.write(Buffer.buffer(chunk));
            if (last) {
                socket.end();
                sent.accept(digest.digest());
            }
        }
    }
}
