package dev.tollgate.relay.hop;

import dev.tollgate.relay.link.ReceiveWindow;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.parsetools.RecordParser;
import java.util.function.LongConsumer;

/**
 * Tells the stop before this one how many bytes of its answer have come. Each count is 8 bytes in the body of the request,
 * which stays open until the answer ends. A node of the last release ignores them, and promises none. One event loop uses it.
 *
 * <p>A read that may use spare also tells how many bytes have been passed on, for its {@link ReceiveWindow}. That count is
 * negated, so a sender that knows no spare takes it for a receipt of nothing.
 */
final class Receipts {
    private static final String PROMISE_HEADER = "Tollgate-Receipts";

    private static final int TAKEN_STEP_BYTES = ReceiveWindow.ROOM_BYTES / 8;

    private final HttpClientRequest request;
    private long heardBytes;
    private long takenBytes;
    private long toldTakenBytes;
    private boolean due;
    private boolean ended;

    /** It sends nothing for a request that promised nothing. */
    Receipts(HttpClientRequest request) {
        this.request = request;
        ended = !request.headers().contains(PROMISE_HEADER);
    }

    /** Sends the request's head, with the promise. */
    static Future<HttpClientResponse> promise(HttpClientRequest request) {
        request.putHeader(PROMISE_HEADER, "1")
                .setChunked(true)
                .exceptionHandler(fault -> {}) // The answer fails too.
                .writeHead();
        return request.response();
    }

    static boolean arePromised(HttpServerRequest request) {
        return request.headers().contains(PROMISE_HEADER);
    }

    static void listen(HttpServerRequest request, LongConsumer heardBytes, LongConsumer takenBytes) {
        request.handler(RecordParser.newFixed(Long.BYTES, record -> {
            long count = record.getLong(0);
            (count < 0 ? takenBytes : heardBytes).accept(Math.abs(count));
        }));
    }

    void countTaken(int bytes) {
        takenBytes += bytes;
        if (takenBytes - toldTakenBytes >= TAKEN_STEP_BYTES && !ended) {
            toldTakenBytes = takenBytes;
            request.write(Buffer.buffer(Long.BYTES).appendLong(-takenBytes));
        }
    }

    /** One receipt serves all the pieces that come together. */
    void count(int bytes) {
        heardBytes += bytes;
        if (!due && !ended) {
            due = true;
            Vertx.currentContext().runOnContext(now -> send());
        }
    }

    void end() {
        if (!ended) {
            send();
            ended = true;
            request.end();
        }
    }

    private void send() {
        if (due && !ended) {
            due = false;
            request.write(Buffer.buffer(Long.BYTES).appendLong(heardBytes));
        }
    }
}
