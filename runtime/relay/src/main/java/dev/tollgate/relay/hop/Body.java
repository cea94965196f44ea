package dev.tollgate.relay.hop;

import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;

/** Bytes that are taken a chunk at a time, so that a slow reader holds no more than a chunk in memory. */
public interface Body {
    /** The next chunk, of about that size at most, or an empty one at the end. One call at a time. */
    Future<Buffer> next(int bytes);

    /** Frees it, whether or not it was read to the end. It may be called twice. */
    void close();

    /** That of an answer to HEAD. */
    Body EMPTY = new Body() {
        @Override
        public Future<Buffer> next(int bytes) {
            return Future.succeededFuture(Buffer.buffer());
        }

        @Override
        public void close() {}
    };
}
