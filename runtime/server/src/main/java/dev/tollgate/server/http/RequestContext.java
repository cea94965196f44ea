package dev.tollgate.server.http;

import static java.util.Objects.requireNonNull;

import dev.tollgate.formats.Json;
import dev.tollgate.formats.JsonWriter;
import dev.tollgate.transport.ClientConnections;
import dev.tollgate.transport.Shed;
import dev.tollgate.transport.VertxInternals;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.core.http.HttpVersion;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The life of one HTTP request: its body in, within the limits, and its one response out. */
final class RequestContext {
    private static final String POLICY = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self';"
            + " connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";
    private static final long LINGER_MS = 2000;
    private static final byte[] NO_BODY = new byte[0];

    private final HttpServerRequest request;
    private final Metrics metrics;
    private final Room.Kinds rooms;
    private final Shed.Counts shed;
    private final Context loop = Vertx.currentContext();
    private String label = "other";
    private Unsent unsent;
    private @Nullable RequestBody body;
    private long arrivalTimer = -1;
    private long queuedMs;

    private boolean bodyRead;
    private boolean over;
    private volatile boolean hungUp;

    RequestContext(HttpServerRequest request, Metrics metrics, Room.Kinds rooms, Shed.Counts shed) {
        this.shed = shed;
        this.rooms = rooms;
        unsent = new Unsent(rooms, ClientConnections.NOBODY);
        this.request = request;
        this.metrics = metrics;
        request.response().closeHandler(closed -> hungUp = true);
    }

    /** From any thread. */
    boolean hungUp() {
        return hungUp;
    }

    boolean hasHeader(String name) {
        return request.headers().contains(name);
    }

    Context loop() {
        return loop;
    }

    /** Names the request in the metrics. */
    void label(String path) {
        label = path;
    }

    /** Names whose share of the node's memory it takes. */
    void countFor(String caller) {
        unsent = new Unsent(rooms, caller);
    }

    Unsent unsent() {
        return unsent;
    }

    /** Throws an {@link HttpRefusal} if there is no room. */
    void countOps(int count, boolean allAboutLeases) {
        requireNonNull(body).countOps(count, allAboutLeases);
    }

    /** How long its body waited for its turn to be read. */
    long queuedMs() {
        return queuedMs;
    }

    /** The body's room is held until the response, since what was parsed from it lives that long. */
    void readBody(Endpoint endpoint, BodyTurns turns, Consumer<byte[]> then) {
        int maxBytes = endpoint.maxBodyBytes();
        long declared = declaredLength();
        if (declared == 0) {
            bodyRead = true;
            then.accept(NO_BODY);
            return;
        }
        if (declared > maxBytes) {
            throw RequestBody.tooLarge(maxBytes);
        }
        RequestBody arriving = new RequestBody(endpoint, rooms, unsent.caller());
        body = arriving;
        arrivalTimer = loop.owner()
                .setTimer(
                        Limits.BODY_ARRIVAL_MS,
                        timer -> write(Response.problem(
                                408, "", "The body took over " + Limits.BODY_ARRIVAL_MS / 1000 + " s to arrive.")));
        request.handler(chunk -> guarded(() -> arriving.add(chunk)));
        request.exceptionHandler(fault -> {
            if (!bodyRead) {
                write(Response.problem(400, "", "The body broke off. Send it again."));
            }
        });
        request.endHandler(ignored -> guarded(() -> {
            bodyRead = true;
            loop.owner().cancelTimer(arrivalTimer);
            awaitTurn(arriving, turns, then);
        }));
        if (request.headers().contains(HttpHeaders.EXPECT, HttpHeaders.CONTINUE, true)) {
            request.response().writeContinue();
        }
    }

    private void awaitTurn(RequestBody whole, BodyTurns turns, Consumer<byte[]> then) {
        boolean taken = turns.offer(
                whole.isAboutLeases(),
                whole.kind(),
                waitedMs -> guarded(() -> {
                    queuedMs = waitedMs;
                    if (hungUp && !whole.isAboutLeases()) {
                        shed.add(Shed.CALLER_GONE);
                        write(BodyTurns.BEHIND);
                    } else {
                        then.accept(whole.take());
                    }
                }));
        if (!taken) {
            shed.add(Shed.NODE_BEHIND);
            write(BodyTurns.BEHIND);
        }
    }

    /** From any thread. The body is turned into bytes on the connection's own loop. */
    void respond(Response response) {
        respond(response, false);
    }

    void respond(Response response, boolean aboutLease) {
        Unsent.Waiting answer = unsent.arrived(response, aboutLease);
        loop.runOnContext(ignored -> write(answer));
    }

    boolean accepts(String contentType) {
        String accepted = request.getHeader(HttpHeaders.ACCEPT);
        return accepted != null && accepted.contains(contentType);
    }

    /** On the loop, in place of {@link #respond}: the next piece of a 200, and what gives its room back. */
    void stream(String contentType, Buffer piece, boolean last, Runnable giveBack) {
        if (!over) {
            // Otherwise nginx keeps the quick results back until the slowest is in.
            begin(200, contentType).setChunked(!last).putHeader("X-Accel-Buffering", "no");
        }
        if (last) {
            // HTTP/1.0 has no chunks, so only closing the connection says that there are no more pieces.
            boolean unbounded = request.response().headWritten() && request.version() == HttpVersion.HTTP_1_0;
            end(piece, () -> {
                giveBack.run();
                if (unbounded) {
                    request.connection().close();
                }
            });
        } else if (piece.length() > 0) {
            onceSent(request.response().write(piece), giveBack);
        }
    }

    /** -1 for a body that comes in chunks. */
    private long declaredLength() {
        String length = request.getHeader(HttpHeaders.CONTENT_LENGTH);
        return request.headers().contains(HttpHeaders.TRANSFER_ENCODING)
                ? -1
                : length == null ? 0 : Long.parseLong(length);
    }

    /** For a request that cannot be parsed. Nothing after it can be either. */
    void refuseAndClose(Response response) {
        bodyRead = true;
        write(response);
        request.connection().close();
    }

    private void guarded(Runnable step) {
        try {
            if (!over) {
                step.run();
            }
        } catch (RuntimeException fault) {
            Response failure = HttpFront.failure(fault);
            if (failure.status() == 429) {
                shed.add(Shed.NO_ROOM);
            }
            write(failure);
        }
    }

    private void write(Response response) {
        write(unsent.arrived(response, false));
    }

    private void write(Unsent.Waiting answer) {
        if (over) {
            answer.giveBack().run();
            return;
        }
        Response response = answer.response();
        byte[] bytes = response.body() instanceof Response.Raw raw
                ? raw.bytes()
                : new JsonWriter().value(response.body()).take();
        Runnable giveBack = unsent.encoded(answer, bytes.length);
        if (giveBack != null) {
            write(response, bytes, giveBack);
            return;
        }
        if (VertxInternals.isBackedUp(request.connection())) {
            // It sends requests and takes no answers, so even refusals would pile up.
            VertxInternals.closeAtOnce(request.connection());
        }
        if (bytes.length <= Limits.REFUSAL_BYTES) {
            write(response, bytes, () -> {});
        } else {
            write(Unsent.NO_ROOM, Json.bytes(Unsent.NO_ROOM.body()), () -> {});
        }
    }

    private void write(Response response, byte[] bytes, Runnable giveBack) {
        HttpServerResponse out = request.response();
        if (response.retryAfterS() != null) {
            out.putHeader("Retry-After", response.retryAfterS().toString());
        } else if (response.status() == 401) {
            out.putHeader("WWW-Authenticate", "Bearer");
        }
        if (response.body() instanceof Response.Raw raw) {
            begin(response.status(), raw.contentType()).putHeader("Content-Security-Policy", POLICY);

        } else {
            boolean problem = response.body() instanceof Response.Problem;
            begin(response.status(), problem ? "application/problem+json" : HttpFront.JSON);
        }
        end(Buffer.buffer(bytes), giveBack);
    }

    private HttpServerResponse begin(int status, String contentType) {
        over = true;
        metrics.countRequest(label, status);
        if (!bodyRead) {
            discardBody();
        }
        return request.response()
                .setStatusCode(status)
                .putHeader(HttpHeaders.CONTENT_TYPE, contentType)
                .putHeader(HttpHeaders.CACHE_CONTROL, "no-store")
                .putHeader("X-Content-Type-Options", "nosniff");
    }

    private void end(Buffer last, Runnable giveBack) {
        onceSent(request.response().end(last), () -> {
            giveBack.run();
            if (body != null) {
                body.free();
            }
        });
    }

    /** Or once the connection has closed, which it does if the client does not take the bytes. */
    private void onceSent(Future<Void> written, Runnable giveBack) {
        long timer = written.isComplete()
                ? -1
                : loop.owner()
                        .setTimer(Limits.ANSWER_DEPARTURE_MS, late -> VertxInternals.closeAtOnce(request.connection()));
        written.onComplete(sent -> {
            loop.owner().cancelTimer(timer);
            giveBack.run();
        });
    }

    /** Closing at once would reset the connection before the client had read why. */
    private void discardBody() {
        loop.owner().cancelTimer(arrivalTimer);
        loop.owner().setTimer(LINGER_MS, timer -> {
            if (!request.isEnded()) {
                request.connection().close();
            }
        });
    }
}
