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
import java.util.function.IntConsumer;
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
        send(content, Throttle.NONE);
    }

    void send(Future<Content> content, Throttle throttle) {
        content.onComplete(opened -> start(opened, opened.isData() ? throttle : Throttle.NONE), fault -> {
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

    private void start(Content content, Throttle throttle) {
        stopWaiting();
        hearStatus(content.status());
        Transfer transfer = new Transfer(content.body(), throttle);
        over().onComplete(ended -> {
            throttle.withdraw(transfer);
            content.body().close();
        });
        if (!over().isComplete()) {
            response.setStatusCode(content.status()).headers().setAll(content.headers());
            // A reader learns at once that its file exists, however slowly the bytes come.
            response.writeHead();
            transfer.proceed();
        }
    }

    /**
     * Takes a chunk, asks for leave to send it, and writes as much as it may. It goes on only when that has left: Vert.x would
     * queue 16 writes for a reader that takes nothing, and the link would be spent on them.
     */
    private final class Transfer implements IntConsumer {
        private final Body body;
        private final Throttle throttle;
        private Buffer chunk = Buffer.buffer(0);
        private int sentBytes;

        Transfer(Body body, Throttle throttle) {
            this.body = body;
            this.throttle = throttle;
        }

        void proceed() {
            if (over().isComplete()) {
                return;
            }
            if (sentBytes < chunk.length()) {
                throttle.ask(chunk.length() - sentBytes, this);
            } else {
                waitingSinceMs = Monotonic.millis();
                body.next(throttle.chunkBytes())
                        .onComplete(this::take, fault -> abort("its source failed: " + fault.getMessage()));
            }
        }

        private void take(Buffer next) {
            stopWaiting();
            chunk = next;
            sentBytes = 0;
            if (next.length() > 0) {
                proceed();
            } else if (over.tryComplete()) {
                response.end();
            }
        }

        /** So many bytes may leave. */
        @Override
        public void accept(int bytes) {
            loop.runOnContext(now -> {
                if (!over().isComplete()) {
                    sentBytes += bytes;
                    response.write(bytes == chunk.length() ? chunk : chunk.getBuffer(sentBytes - bytes, sentBytes))
                            .onComplete(written -> proceed(), fault -> dropReader());
                }
            });
        }
    }
}
