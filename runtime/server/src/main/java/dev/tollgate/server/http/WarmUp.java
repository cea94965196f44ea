package dev.tollgate.server.http;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Message;
import dev.tollgate.admission.Request;
import dev.tollgate.formats.Binary;
import dev.tollgate.formats.Json;
import dev.tollgate.formats.JsonList;
import dev.tollgate.model.FeatureLevel;
import dev.tollgate.model.QueryRecord;
import dev.tollgate.model.Recipient;
import dev.tollgate.server.routing.Deadline;
import dev.tollgate.server.routing.Envelope;
import dev.tollgate.server.routing.Packet;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** Takes samples through the formats as a node starts, so that no first query waits for classes to load. */
public final class WarmUp {
    private static final String OPS = """
            {"ops": [{"op": "renew", "id": "q"}, {"op": "complete", "id": "q"}, {"op": "submit", "query":
              {"id": "q", "duration_s": 1, "inputs": [{"sites": ["a", "b"], "gb": 1, "cores": 1}]}}]}""";
    private static final String RECORD = """
            {"id": "q", "decision": "admit", "cost": 0.1, "threshold": 1, "lease": {"state": "held", "remaining_s": 1},
             "placement": {"usd": 0, "reserved": {"millicores": {"a": 1}, "kbps": {}},
               "parts": [{"input": 0, "share": 1, "site": "a", "route": ["a"], "result_route": ["a"]}]}}""";

    private WarmUp() {}

    public static void run() {
        QueryRecord record = Json.parse(RECORD.getBytes(StandardCharsets.UTF_8), QueryRecord.class);
        for (byte[] op : JsonList.split(OPS.getBytes(StandardCharsets.UTF_8), "ops", Limits.BATCH_OPS)) {
            carry(Json.parse(op, Op.class).request(Caller.ANYONE, Deadline.after(0)), new Answer.Recorded(record));
        }
        Json.bytes(new BatchResults.Result(0, 200, null, record));
        carry(new Message.Probe("a", 0, 0, List.of("b")));
        carry(new Message.Crossing("a", 0, 0, "b", null));
        carry(new Message.Echo(0, 0, "a", "b", 0));
    }

    /** Encodes and decodes them as the mesh would. */
    public static void carry(Request request, Answer answer) {
        carry(new Envelope.Ask(0, 0, request, null, new Envelope.Commit(0, 0, 0, 1, 1), FeatureLevel.LATEST));
        carry(new Envelope.Reply(0, 0, answer, null, new Envelope.Commit(0, 0, 0, 1, 1), null));
    }

    public static void carry(Message message) {
        carry(new Envelope.Tell(message));
    }

    private static void carry(Envelope envelope) {
        Binary.decodeRun(Binary.encode(new Packet(Recipient.replica("c", "n", "a", 1), "n", envelope)), Packet.class);
    }
}
