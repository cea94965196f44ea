package dev.tollgate.server.http;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Message;
import dev.tollgate.admission.Request;
import dev.tollgate.formats.Json;
import dev.tollgate.formats.JsonWriter;
import dev.tollgate.model.FeatureLevel;
import dev.tollgate.model.QueryRecord;
import dev.tollgate.server.routing.Deadline;
import dev.tollgate.server.routing.Envelope;
import dev.tollgate.server.routing.EnvelopeCodec;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Supplier;

/** Takes samples through the formats as a node starts, so that no first query waits for classes to load. */
public final class WarmUp {
    private static final String OPS = """
            {"ops": [{"op": "renew", "id": "q"}, {"op": "complete", "id": "q"}, {"op": "submit", "query":
              {"id": "q", "duration_s": 1, "inputs": [{"sites": ["a", "b"], "gb": 1, "cores": 1}]}}]}""";
    private static final String RECORD = """
            {"id": "q", "decision": "admit", "cost": 0.1, "threshold": 1, "lease": {"state": "held", "remaining_s": 1},
             "placement": {"usd": 0, "reserved": {"millicores": {"a": 1}, "kbps": {}},
               "parts": [{"input": 0, "share": 1, "site": "a", "route": ["a"], "result_route": ["a"]}]}}""";

    private static final EnvelopeCodec CODEC = new EnvelopeCodec();

    static {
        CODEC.useLevel(FeatureLevel.LATEST);
    }

    private WarmUp() {}

    public static void run() {
        QueryRecord record = Json.parse(RECORD.getBytes(StandardCharsets.UTF_8), QueryRecord.class);
        for (Supplier<Op> op : BatchRequest.entriesOf(OPS.getBytes(StandardCharsets.UTF_8))) {
            carry(op.get().request(Caller.ANYONE, Deadline.after(0)), new Answer.Recorded(record));
        }
        BatchResults.write(new JsonWriter(0), 0, Response.ok(record));
        carry(new Message.Probe("a", 0, 0, List.of("b")));
        carry(new Message.Crossing("a", 0, 0, "b"));
        carry(new Message.Echo(0, 0, "a", "b", 0));
    }

    /** Encodes and decodes them as the mesh would. */
    public static void carry(Request request, Answer answer) {
        carry(new Envelope.Ask(0, 0, request, null, new Envelope.Commit(0, 0, 0)));
        carry(new Envelope.Reply(0, 0, answer, null, new Envelope.Commit(0, 0, 0)));
    }

    public static void carry(Message message) {
        carry(new Envelope.Tell(message));
    }

    private static void carry(Envelope envelope) {
        Queue<Envelope> one = new ArrayDeque<>(List.of(envelope));
        CODEC.decode(CODEC.encode(one::poll, Integer.MAX_VALUE));
    }
}
