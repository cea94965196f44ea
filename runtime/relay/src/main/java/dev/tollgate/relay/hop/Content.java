package dev.tollgate.relay.hop;

import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;

/** The answer to a {@link Read}. */
public record Content(int status, Map<String, String> headers, Body body) {
    /** Those that are passed on from hop to hop. */
    static final List<String> HEADERS = List.of(
            "Content-Length",
            "Content-Range",
            "Content-Type",
            "Accept-Ranges",
            "ETag",
            "Last-Modified",
            "Retry-After",
            Unsent.HEADER);

    public boolean isData() {
        return status < 300;
    }

    /** The bytes of the file that it carries. */
    public long dataBytes(Read read) {
        return read.headOnly() || !isData() ? 0 : Long.parseLong(headers.getOrDefault("Content-Length", "0"));
    }

    /** Closing an answer before its end would close its connection too. So a refusal is read to its end, unless {@code unwanted} completes. */
    public Future<Void> discard(Future<Void> unwanted) {
        return Future.any(isData() ? Future.succeededFuture() : drain().otherwiseEmpty(), unwanted)
                .andThen(done -> body.close())
                .mapEmpty();
    }

    private Future<Void> drain() {
        return body.next(Pump.MOST_CHUNK_BYTES)
                .compose(chunk -> chunk.length() == 0 ? Future.succeededFuture() : drain());
    }

    /** Tells the size of each chunk of its {@code bytes}, and once it is closed, how many were never taken. */
    public Content metered(long bytes, IntConsumer taken, LongConsumer untaken) {
        return bytes == 0 ? this : new Content(status, headers, new Metered(body, bytes, taken, untaken));
    }

    private static final class Metered implements Body {
        private final Body body;
        private final IntConsumer taken;
        private final LongConsumer untaken;
        private long left;
        private boolean closed;

        Metered(Body body, long bytes, IntConsumer taken, LongConsumer untaken) {
            this.body = body;
            this.taken = taken;
            this.untaken = untaken;
            left = bytes;
        }

        @Override
        public Future<Buffer> next(int bytes) {
            return body.next(bytes).map(chunk -> {
                int counted = (int) Math.min(left, chunk.length());
                left -= counted;
                taken.accept(counted);
                return chunk;
            });
        }

        @Override
        public void close() {
            if (!closed) {
                closed = true;
                untaken.accept(left);
            }
            left = 0;
            body.close();
        }
    }
}
