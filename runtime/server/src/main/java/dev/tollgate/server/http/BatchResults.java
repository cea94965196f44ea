package dev.tollgate.server.http;

import dev.tollgate.formats.Json;
import dev.tollgate.formats.JsonWriter;
import io.vertx.core.buffer.Buffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** The results of a batch: in order once all are in, or, so that a slow op delays no other, one line as each comes. */
final class BatchResults {
    record Result(
            @Nullable Integer index, int status, @Nullable Integer retryAfterS, Object body) {}

    private record Finished(int index, Unsent.Waiting answer) {}

    private static final String LINES = "application/x-ndjson";

    private static final byte[] INDEX = JsonWriter.literal("'index':");
    private static final byte[] OK = JsonWriter.literal("'status':200,'body':");

    private final JsonWriter json = new JsonWriter();
    private final RequestContext context;
    private final boolean streamed;
    private final List<byte[]> results = new ArrayList<>();
    private final List<Runnable> room = new ArrayList<>();
    private final Queue<Finished> finished = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean flushDue = new AtomicBoolean();
    private int missing;
    private boolean sent;

    BatchResults(RequestContext context, int count) {
        this.context = context;
        streamed = context.accepts(LINES);
        results.addAll(Collections.nCopies(streamed ? 0 : count, new byte[0]));
        missing = count;
    }

    /** From any thread. */
    void add(int index, Response response, boolean aboutLease) {
        finished.add(new Finished(index, context.unsent().arrived(response, aboutLease)));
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
        for (Finished op = finished.poll(); op != null; op = finished.poll()) {
            byte[] result = encode(op.index, op.answer.response());
            Runnable giveBack = context.unsent().encoded(op.answer, result.length);
            if (giveBack == null) {
                result = encode(op.index, Unsent.NO_ROOM);
            } else {
                room.add(giveBack);
            }
            if (streamed) {
                results.add(result);
            } else {
                results.set(op.index, result);
            }
            missing--;
        }
        sent = missing == 0;
        if (sent || (streamed && !results.isEmpty())) {
            List<Runnable> held = List.copyOf(room);
            Buffer piece =
                    streamed ? joined("", "\n", results.isEmpty() ? "" : "\n") : joined("{\"results\":[", ",", "]}");
            room.clear();
            results.clear();
            context.stream(streamed ? LINES : HttpFront.JSON, piece, sent, () -> held.forEach(Runnable::run));
        }
    }

    private byte[] encode(int index, Response response) {
        Result result = new Result(streamed ? index : null, response.status(), response.retryAfterS(), response.body());
        if (result.status != 200) {
            return Json.bytes(result);
        }
        json.raw('{');
        if (result.index != null) {
            json.raw(INDEX).whole(result.index).raw(',');
        }
        return json.raw(OK).value(result.body).raw('}').take();
    }

    private Buffer joined(String start, String separator, String end) {
        int bytes = start.length()
                + end.length()
                + results.stream().mapToInt(result -> result.length + 1).sum();
        Buffer all = Buffer.buffer(bytes).appendString(start);
        for (int index = 0; index < results.size(); index++) {
            all.appendString(index == 0 ? "" : separator).appendBytes(results.get(index));
        }
        return all.appendString(end);
    }
}
