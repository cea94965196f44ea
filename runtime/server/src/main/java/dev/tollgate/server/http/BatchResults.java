package dev.tollgate.server.http;

import dev.tollgate.admission.Answer;
import dev.tollgate.formats.JsonWriter;
import dev.tollgate.transport.WakeUp;
import io.vertx.core.buffer.Buffer;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/** The results of a batch: in order once all are in, or, so that a slow op delays no other, one line as each comes. */
final class BatchResults {
    private record Finished(int index, Response response) {}

    private static final String LINES = "application/x-ndjson";
    private static final int USUAL_RESULT_BYTES = 1024;
    private static final byte[] OPENING = JsonWriter.literal("{'results':[");
    private static final byte[] CLOSING = JsonWriter.literal("]}");
    private static final byte[] INDEX = JsonWriter.literal("'index':");
    private static final byte[] STATUS = JsonWriter.literal("'status':");
    private static final byte[] RETRY_AFTER = JsonWriter.literal(",'retry_after_s':");
    private static final byte[] BODY = JsonWriter.literal(",'body':");
    private static final Response NO_ROOM =
            Response.of(new Answer.Overloaded("This node has no room for more long results now. The op may have run."));

    private final RequestContext context;
    private final boolean streamed;
    private final byte[][] results;
    private final Queue<Finished> finished = new ConcurrentLinkedQueue<>();
    private final WakeUp flushSoon;
    private int missing;
    private boolean sent;

    BatchResults(RequestContext context, int count) {
        this.context = context;
        streamed = context.accepts(LINES);
        results = new byte[streamed ? 0 : count][];
        missing = count;
        flushSoon = WakeUp.of(context.loop(), this::flush);
    }

    /** From any thread. */
    void add(int index, Response response) {
        finished.add(new Finished(index, response));
        flushSoon();
    }

    void flushSoon() {
        flushSoon.request();
    }

    private void flush() {
        if (sent) {
            return;
        }
        JsonWriter out = new JsonWriter(USUAL_RESULT_BYTES);
        for (Finished op = finished.poll(); op != null; op = finished.poll()) {
            Integer index = streamed ? op.index : null;
            int start = out.size();
            write(out, index, op.response);
            // A short op may ask for a long record, so the size of a batch does not bound that of its answer.
            if (out.size() - start > Limits.ORDINARY_RESULT_BYTES && !context.takeRoom(out.size() - start)) {
                out.cutTo(start);
                write(out, index, NO_ROOM);
            }
            if (streamed) {
                out.raw('\n');
            } else {
                results[op.index] = out.take();
            }
            missing--;
        }
        sent = missing == 0;
        if (streamed) {
            context.stream(LINES, Buffer.buffer(out.take()), sent);
        } else if (sent) {
            context.stream(HttpFront.JSON, inOrder(), true);
        }
    }

    static void write(JsonWriter out, @Nullable Integer index, Response response) {
        out.raw('{');
        if (index != null) {
            out.raw(INDEX).whole(index).raw(',');
        }
        out.raw(STATUS).whole(response.status());
        Integer retryAfterS = response.retryAfterS();
        if (retryAfterS != null) {
            out.raw(RETRY_AFTER).whole(retryAfterS);
        }
        out.raw(BODY).value(response.body()).raw('}');
    }

    private Buffer inOrder() {
        int bytes = OPENING.length + results.length + CLOSING.length;
        for (byte[] result : results) {
            bytes += result.length;
        }
        Buffer all = Buffer.buffer(bytes).appendBytes(OPENING);
        for (int index = 0; index < results.length; index++) {
            (index == 0 ? all : all.appendByte((byte) ',')).appendBytes(results[index]);
        }
        return all.appendBytes(CLOSING);
    }
}
