package dev.tollgate.relay.hop;

import dev.tollgate.relay.link.ReceiveWindow;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClientResponse;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * The bytes that the stop before this one sends. TLS gives them in pieces of 16 KB, which are joined so that each is
 * not written by itself. One event loop uses it.
 */
final class UpstreamBody implements Body {
    static final int MOST_PIECE_BYTES = 32 << 10;

    /**
     * Vert.x reads 16 more pieces of a paused answer. If the end is among them, it gives the connection to another read, which
     * this one would then hold up, or break when it stops. So an answer is never paused so near its end.
     */
    private static final int LAST_BYTES = 18 * MOST_PIECE_BYTES;

    private final HttpClientResponse response;
    private final Receipts receipts;
    private final boolean mayUseSpare;
    private final int roomBytes;
    private final Queue<Buffer> pieces = new ArrayDeque<>();
    private final Semaphore overflow;
    private int borrowedBytes;
    private boolean closed;
    private int queuedBytes;
    private long unheardBytes;
    private boolean paused;
    private @Nullable Promise<Buffer> wanted;
    private int wantedBytes;
    private @Nullable Throwable broken;
    private boolean ended;

    /**
     * When a fast read stalls, more than its room is on its way. That must not wait with the sender, to cross the link later in
     * a burst, so the read borrows from {@code overflow}, which has a permit for each byte and serves all the node's reads.
     */
    UpstreamBody(HttpClientResponse response, boolean mayUseSpare, Semaphore overflow) {
        this.overflow = overflow;
        this.mayUseSpare = mayUseSpare;
        roomBytes = mayUseSpare ? ReceiveWindow.ROOM_BYTES : Pump.MOST_CHUNK_BYTES;
        String length = response.getHeader("Content-Length");
        unheardBytes = length == null ? Long.MAX_VALUE : Long.parseLong(length);
        this.response = response;
        receipts = new Receipts(response.request());
        response.handler(this::hear).exceptionHandler(this::fail).endHandler(end -> {
            ended = true;
            receipts.end();
            give();
        });
    }

    private void hear(Buffer piece) {
        receipts.count(piece.length());
        pieces.add(piece);
        queuedBytes += piece.length();
        unheardBytes -= piece.length();
        if (queuedBytes > roomBytes && unheardBytes > LAST_BYTES && !tryBorrow()) {
            paused = true;
            response.pause();
        }
        give();
    }

    private boolean tryBorrow() {
        int lacking = queuedBytes - roomBytes - borrowedBytes;
        if (closed || !overflow.tryAcquire(lacking)) {
            return false;
        }
        borrowedBytes += lacking;
        return true;
    }

    private void repayAllBut(int neededBytes) {
        if (borrowedBytes > neededBytes) {
            overflow.release(borrowedBytes - neededBytes);
            borrowedBytes = neededBytes;
        }
    }

    private void fail(Throwable fault) {
        broken = ended ? null : fault;
        give();
    }

    @Override
    public Future<Buffer> next(int bytes) {
        Promise<Buffer> next = Promise.promise();
        wanted = next;
        wantedBytes = bytes;
        give();
        return next.future();
    }

    private void give() {
        Promise<Buffer> taker = wanted;
        if (taker == null || (queuedBytes == 0 && !ended && broken == null)) {
            return;
        }
        wanted = null;
        if (queuedBytes == 0 && broken != null) {
            taker.fail(broken);
            return;
        }
        Buffer chunk = join();
        repayAllBut(Math.max(0, queuedBytes - roomBytes));
        if (mayUseSpare && broken == null) {
            receipts.countTaken(chunk.length());
        }
        if (paused && queuedBytes < roomBytes) {
            paused = false;
            response.resume();
        }
        taker.complete(chunk);
    }

    private Buffer join() {
        Buffer chunk = Buffer.buffer(Math.min(queuedBytes, wantedBytes));
        while (!pieces.isEmpty()
                && (chunk.length() == 0 || chunk.length() + pieces.element().length() <= wantedBytes)) {
            chunk.appendBuffer(pieces.remove());
        }
        queuedBytes -= chunk.length();
        return chunk;
    }

    @Override
    public void close() {
        closed = true;
        repayAllBut(0);
        if (!ended && broken == null) {
            fail(new IOException("the read was stopped"));
            response.request().connection().close();
        }
    }
}
