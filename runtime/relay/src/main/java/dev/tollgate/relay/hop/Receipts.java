package dev.tollgate.relay.hop;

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
 */
final class Receipts {
    private static final String PROMISE_HEADER = "Tollgate-Receipts";

    private final HttpClientRequest request;
    private long heardBytes;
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

    static void listen(HttpServerRequest request, LongConsumer heardBytes) {
        request.handler(RecordParser.newFixed(Long.BYTES, count -> heardBytes.accept(count.getLong(0))));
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
