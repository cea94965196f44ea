package dev.tollgate.relay.hop;

import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import org.jspecify.annotations.Nullable;

/** Sends content to whoever asked. If it cannot finish, it breaks the connection, so no reader takes a part for the whole. */
final class Pump {
    static final int MOST_CHUNK_BYTES = 256 << 10;

    private final Vertx vertx;
    private final HttpServerRequest request;
    private final HttpServerResponse response;
    private final Body body;
    private final @Nullable Pacer pacer;
    private final Promise<Void> over = Promise.promise();

    private Pump(Vertx vertx, HttpServerRequest request, Body body, @Nullable Pacer pacer) {
        this.vertx = vertx;
        this.request = request;
        this.body = body;
        this.pacer = pacer;
        response = request.response();
    }

    /** The result completes when the content is closed, sent whole or not. */
    static Future<Void> send(Vertx vertx, Future<Content> content, HttpServerRequest request, @Nullable Pacer pacer) {
        return content.transform(opened -> {
            if (opened.failed()) {
                ReadRefusal.send(opened.cause(), request.response());
                return Future.succeededFuture();
            }
            Content whole = opened.result();
            return new Pump(vertx, request, whole.body(), whole.isData() ? pacer : null).start(whole);
        });
    }

    private Future<Void> start(Content content) {
        if (response.closed()) {
            finish();
        } else {
            response.setStatusCode(content.status()).headers().setAll(content.headers());
            response.closeHandler(closed -> finish());
            // A reader learns at once that its file exists, however slowly the bytes come.
            response.writeHead();
            pull();
        }
        return over.future();
    }

    private void pull() {
        if (!over.future().isComplete()) {
            body.next(pacer == null ? MOST_CHUNK_BYTES : pacer.chunkBytes()).onComplete(this::pace, fault -> {
                request.connection().close();
                finish();
            });
        }
    }

    private void pace(Buffer chunk) {
        long waitMs = pacer == null ? 0 : (long) Math.ceil(1000 * pacer.take(chunk.length(), Pacers.nowS()));
        if (waitMs > 0 && chunk.length() > 0) {
            vertx.setTimer(waitMs, timer -> write(chunk));
        } else {
            write(chunk);
        }
    }

    private void write(Buffer chunk) {
        if (over.future().isComplete()) {
            return;
        }
        if (chunk.length() == 0) {
            response.end();
            finish();
            return;
        }
        response.write(chunk);
        if (response.writeQueueFull()) {
            response.drainHandler(drained -> {
                response.drainHandler(null);
                pull();
            });
        } else {
            vertx.runOnContext(next -> pull());
        }
    }

    private void finish() {
        if (over.tryComplete()) {
            body.close();
        }
    }
}
