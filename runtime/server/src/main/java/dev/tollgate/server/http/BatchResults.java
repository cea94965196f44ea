package dev.tollgate.server.http;

import dev.tollgate.admission.Answer;
import dev.tollgate.formats.Json;
import io.vertx.core.buffer.Buffer;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** The results of a batch: in order once all are in, or, so that a slow op delays no other, one line as each comes. */
final class BatchResults {
    record Result(
            @Nullable Integer index, int status, @Nullable Integer retryAfterS, Object body) {}

    private record Finished(int index, Response response) {}

    private static final String LINES = "application/x-ndjson";
    private static final Response NO_ROOM =
            Response.of(new Answer.Overloaded("This node has no room for more long results now. The op may have run."));

    private final RequestContext context;
    private final boolean streamed;
    private final byte[][] results;
    private final Queue<Finished> finished = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean flushDue = new AtomicBoolean();
    private int missing;
    private boolean sent;

    BatchResults(RequestContext context, int count) {
        this.context = context;
        streamed = context.accepts(LINES);
        results = new byte[streamed ? 0 : count][];
        missing = count;
    }

    /** From any thread. */
    void add(int index, Response response) {
        finished.add(new Finished(index, response));
        flushSoon();
    }

    void flushSoon() {
        if (flushDue.compareAndSet(false, true)) {
            context.loop().runOnContext(ignored -> flush());
        }
    }

    private void flush() {
        flushDue.set(false);
        if (sent) {
            return;
        }
        Buffer lines = Buffer.buffer();
        for (Finished op = finished.poll(); op != null; op = finished.poll()) {
            byte[] result = encode(op.index, op.response);
            // A short op may ask for a long record, so the size of a batch does not bound that of its answer.
            if (result.length > Limits.ORDINARY_RESULT_BYTES && !context.takeRoom(result.length)) {
                result = encode(op.index, NO_ROOM);
            }
            if (streamed) {
                lines.appendBytes(result).appendByte((byte) '\n');
            } else {
                results[op.index] = result;
            }
            missing--;
        }
        sent = missing == 0;
        if (streamed) {
            context.stream(LINES, lines, sent);
        } else if (sent) {
            context.stream(HttpFront.JSON, inOrder(), true);
        }
    }

    private byte[] encode(int index, Response response) {
        return Json.bytes(
                new Result(streamed ? index : null, response.status(), response.retryAfterS(), response.body()));
    }

    private Buffer inOrder() {
        Buffer all = Buffer.buffer("{\"results\":[");
        for (int index = 0; index < results.length; index++) {
            all.appendString(index == 0 ? "" : ",").appendBytes(results[index]);
        }
        return all.appendString("]}");
    }
}
