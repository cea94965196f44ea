package dev.tollgate.server.http;

import dev.tollgate.admission.Answer;
import dev.tollgate.formats.JsonWriter;
import dev.tollgate.transport.Starvation;
import io.vertx.core.Context;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;

/** The life of one HTTP request: its body in, within the limits, and its one response out. */
final class RequestContext {
    private static final String POLICY = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self';"
            + " connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";
    private static final long LINGER_MS = 2000;
    private static final int USUAL_ANSWER_BYTES = 1024;
    private static final byte[] NO_BODY = new byte[0];

    /** Shared by the process, since it bounds the process's memory. */
    private static final Semaphore REPORT_ROOM = new Semaphore(Limits.OPEN_REPORT_BYTES);

    private static final Response TOO_MANY_REPORTS =
            Response.of(new Answer.Overloaded("This node has too many reports that their callers have not yet read."));

    private final HttpServerRequest request;
    private final Metrics metrics;
    private final Semaphore resultRoom;
    private final Context loop = Vertx.currentContext();
    private String label = "other";
    private Runnable freeRoom = () -> {};
    private long arrivalTimer = -1;
    /** Of its own, so that a batch of renewals gets its results while others fill the shared room. */
    private int allowance = Limits.SMALL_BODY_BYTES;

    private int resultBytes;
    private int reportBytes;
    private boolean bodyRead;
    private boolean over;

    RequestContext(HttpServerRequest request, Metrics metrics, Semaphore resultRoom) {
        this.resultRoom = resultRoom;
        this.request = request;
        this.metrics = metrics;
    }

    Context loop() {
        return loop;
    }

    /** Names the request in the metrics. */
    void label(String path) {
        label = path;
    }

    /** The body's room is held until the response, since what was parsed from it lives that long. */
    void readBody(int maxBytes, Semaphore smallRoom, Semaphore largeRoom, Consumer<byte[]> then) {
        long declared = declaredLength();
        if (declared == 0) {
            bodyRead = true;
            then.accept(NO_BODY);
            return;
        }
        if (declared > maxBytes) {
            throw RequestBody.tooLarge(maxBytes);
        }
        RequestBody body =
                new RequestBody(maxBytes, smallRoom, largeRoom, (int) Math.min(Math.max(declared, 0), 1 << 16));
        freeRoom = body::free;
        arrivalTimer = loop.owner()
                .setTimer(
                        Limits.BODY_ARRIVAL_MS,
                        timer -> write(Response.problem(
                                408, "", "The body took over " + Limits.BODY_ARRIVAL_MS / 1000 + " s to arrive.")));
        request.handler(chunk -> guarded(() -> body.add(chunk)));
        request.exceptionHandler(fault -> {
            if (!bodyRead) {
                write(Response.problem(400, "", "The body broke off. Send it again."));
            }
        });
        request.endHandler(ignored -> guarded(() -> {
            bodyRead = true;
            loop.owner().cancelTimer(arrivalTimer);
            then.accept(body.take());
        }));
        if (request.headers().contains(HttpHeaders.EXPECT, HttpHeaders.CONTINUE, true)) {
            request.response().writeContinue();
        }
    }

    /** From any thread. The body is turned into bytes on the connection's own loop. */
    void respond(Response response) {
        loop.runOnContext(ignored -> write(response));
    }

    /** On the loop. The room is held until the response has been sent. */
    boolean takeRoom(int bytes) {
        if (bytes <= allowance) {
            allowance -= bytes;
            return true;
        }
        boolean taken = resultRoom.tryAcquire(bytes);
        resultBytes += taken ? bytes : 0;
        return taken;
    }

    boolean accepts(String contentType) {
        String accepted = request.getHeader(HttpHeaders.ACCEPT);
        return accepted != null && accepted.contains(contentType);
    }

    /** On the loop, in place of {@link #respond}: the next piece of a 200. */
    void stream(String contentType, Buffer piece, boolean last) {
        if (!over) {
            // Otherwise nginx keeps the quick results back until the slowest is in.
            begin(200, contentType).setChunked(!last).putHeader("X-Accel-Buffering", "no");
        }
        if (last) {
            end(piece);
        } else if (piece.length() > 0) {
            request.response().write(piece);
        }
    }

    /** -1 for a body that comes in chunks. */
    private long declaredLength() {
        String length = request.getHeader(HttpHeaders.CONTENT_LENGTH);
        return request.headers().contains(HttpHeaders.TRANSFER_ENCODING)
                ? -1
                : length == null ? 0 : Long.parseLong(length);
    }

    private void guarded(Runnable step) {
        try {
            if (!over) {
                step.run();
            }
        } catch (RuntimeException fault) {
            write(HttpFront.failure(fault));
        }
    }

    private void write(Response response) {
        if (over) {
            return;
        }
        HttpServerResponse out = request.response();
        if (response.retryAfterS() != null) {
            out.putHeader("Retry-After", response.retryAfterS().toString());
        } else if (response.status() == 401) {
            out.putHeader("WWW-Authenticate", "Bearer");
        }
        if (response.body() instanceof Response.Report report) {
            writeReport(report.json());
        } else if (response.body() instanceof Response.Raw raw) {
            begin(response.status(), raw.contentType()).putHeader("Content-Security-Policy", POLICY);
            end(Buffer.buffer(raw.bytes()));
        } else {
            boolean problem = response.body() instanceof Response.Problem;
            begin(response.status(), problem ? "application/problem+json" : HttpFront.JSON);
            end(Buffer.buffer(
                    new JsonWriter(USUAL_ANSWER_BYTES).value(response.body()).take()));
        }
    }

    private void writeReport(byte[] json) {
        int bytes = json.length <= Limits.SMALL_BODY_BYTES ? 0 : Math.min(json.length, Limits.OPEN_REPORT_BYTES);
        if (REPORT_ROOM.tryAcquire(bytes)) {
            reportBytes = bytes;
            begin(200, HttpFront.JSON);
            end(Buffer.buffer(json));
        } else {
            write(TOO_MANY_REPORTS);
        }
    }

    private HttpServerResponse begin(int status, String contentType) {
        over = true;
        metrics.countRequest(label, status);
        if (!bodyRead) {
            discardBody();
        }
        if (Starvation.stallMs() > 0) {
            request.response().putHeader("Tollgate-Starved", "true");
        }
        return request.response()
                .setStatusCode(status)
                .putHeader(HttpHeaders.CONTENT_TYPE, contentType)
                .putHeader(HttpHeaders.CACHE_CONTROL, "no-store")
                .putHeader("X-Content-Type-Options", "nosniff");
    }

    private void end(Buffer last) {
        request.response().end(last).onComplete(sent -> {
            freeRoom.run();
            resultRoom.release(resultBytes);
            REPORT_ROOM.release(reportBytes);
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
