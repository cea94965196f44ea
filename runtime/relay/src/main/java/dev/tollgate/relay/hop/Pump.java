package dev.tollgate.relay.hop;

import dev.tollgate.transport.Monotonic;
import dev.tollgate.transport.VertxInternals;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends content to whoever asked. If it cannot finish, it breaks the connection, so no reader takes a part for the whole. */
public final class Pump {
    static final int MOST_CHUNK_BYTES = 256 << 10;

    /** A reader that leaves after its route has been silent this long is not to blame. */
    private static final long STALL_MS = 1000;

    /** Readers can have their own reads broken, so the log takes one line in this time. */
    private static final long LOG_PERIOD_MS = 100;

    private static final long NEVER = Long.MAX_VALUE;
    private static final Logger LOG = LoggerFactory.getLogger(Pump.class);
    private static final AtomicLong NEXT_LOG_MS = new AtomicLong(Long.MIN_VALUE);

    private final Context loop;
    private final HttpServerRequest request;
    private final HttpServerResponse response;
    private final Promise<Void> over = Promise.promise();
    private final Promise<Void> faulted = Promise.promise();
    private long waitingSinceMs = Monotonic.millis();
    private boolean hasStalled;

    Pump(Vertx vertx, HttpServerRequest request) {
        loop = vertx.getOrCreateContext();
        this.request = request;
        response = request.response();
        if (response.closed()) {
            over.complete();
        } else {
            response.closeHandler(closed -> hearReaderLeave());
        }
    }

    /** Completes once the answer is sent, or the reader is gone. */
    public Future<Void> over() {
        return over.future();
    }

    /** Completes if the read fails on its way, and not by its reader's choice. It does so before the reader can tell. */
    public Future<Void> faulted() {
        return faulted.future();
    }

    /** Breaks the read, even if its reader takes nothing. Any thread may call it. */
    public void abort(String why) {
        loop.runOnContext(now -> {
            if (!over().isComplete()) {
                faulted.tryComplete();
                over.complete();
                log(why);
                VertxInternals.closeAtOnce(request.connection());
            }
        });
    }

    public void send(Future<Content> content) {
        sendPaced(content, null);
    }

    /** To the next stop of a route. */
    void send(Future<Content> content, ReadRoute route, Flow flow, @Nullable OutgoingLink link) {
        Passage passage = new Passage(loop, request, route, flow, link);
        over().onComplete(ended -> passage.close());
        sendPaced(content, passage);
    }

    private void sendPaced(Future<Content> content, @Nullable Passage passage) {
        content.onComplete(opened -> start(opened, opened.isData() ? passage : null), fault -> {
            hearStatus(ReadRefusal.statusOf(fault));
            over.tryComplete();
            ReadRefusal.send(fault, response);
        });
    }

    private void hearStatus(int status) {
        if (status >= 500 && !over().isComplete()) {
            faulted.tryComplete();
        }
    }

    private void hearReaderLeave() {
        stopWaiting();
        if (hasStalled && !over().isComplete()) {
            faulted.tryComplete();
        }
        over.tryComplete();
    }

    private void dropReader() {
        hearReaderLeave();
        VertxInternals.closeAtOnce(request.connection());
    }

    private void stopWaiting() {
        hasStalled |= waitingSinceMs != NEVER && Monotonic.millis() - waitingSinceMs >= STALL_MS;
        waitingSinceMs = NEVER;
    }

    private void log(String why) {
        long nowMs = Monotonic.millis();
        if (NEXT_LOG_MS.getAndUpdate(nextMs -> nowMs < nextMs ? nextMs : nowMs + LOG_PERIOD_MS) <= nowMs) {
            LOG.info("Broke off the read of {}, since {}", request.path(), why);
        }
    }

    private void start(Content content, @Nullable Passage passage) {
        stopWaiting();
        hearStatus(content.status());
        over().onComplete(ended -> content.body().close());
        if (!over().isComplete()) {
            response.setStatusCode(content.status()).headers().setAll(content.headers());
            // A reader learns at once that its file exists, however slowly the bytes come.
            response.writeHead();
            new Transfer(content.body(), passage).proceed();
        }
    }

    /**
     * Takes a chunk, waits for room and for its turn, and writes it. It goes on only when that has left: Vert.x would queue 16
     * writes for a reader that takes nothing, and the link would be spent on them.
     */
    private final class Transfer {
        private final Body body;
        private final @Nullable Passage passage;
        private Buffer unsent = Buffer.buffer();

        Transfer(Body body, @Nullable Passage passage) {
            this.body = body;
            this.passage = passage;
        }

        void proceed() {
            if (over().isComplete()) {
                return;
            }
            if (unsent.length() > 0) {
                offer();
            } else {
                waitingSinceMs = Monotonic.millis();
                body.next(passage == null ? MOST_CHUNK_BYTES : passage.chunkBytes())
                        .onComplete(this::take, fault -> abort("its source failed: " + fault.getMessage()));
            }
        }

        private void take(Buffer chunk) {
            stopWaiting();
            if (chunk.length() > 0) {
                unsent = chunk;
                proceed();
            } else if (over.tryComplete()) {
                response.end();
            }
        }

        private void offer() {
            if (passage == null) {
                loop.runOnContext(now -> write(unsent.length()));
            } else {
                passage.ask(unsent.length(), this::write);
            }
        }

        private void write(int bytes) {
            if (over().isComplete()) {
                return;
            }
            Buffer part = unsent.slice(0, bytes);
            unsent = unsent.slice(bytes, unsent.length());
            response.write(part).onComplete(written -> proceed(), fault -> dropReader());
        }
    }
}
