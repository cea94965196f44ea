package dev.tollgate.client;

import dev.tollgate.client.Transport.Response;
import dev.tollgate.formats.Json;
import dev.tollgate.model.Exchange;
import dev.tollgate.model.InvalidInputException;
import io.vertx.core.Future;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * One HTTP request on its way. Each call that it carries gets exactly one {@link Reply}, but for a renewal that is granted
 * after the flight was abandoned. That grant is as good as a retry's, and may be the only one that comes in time.
 */
final class Flight {
    /** What a node gets beyond its own timeout, for the network and its queues. */
    private static final long SLACK_US = 2_000_000;

    /** A patient renewal is tried elsewhere by when the node would have given up an ordinary one. */
    private static final long PATIENT_SLACK_US = 1_000_000;

    final long deadlineUs;
    private final long sentUs;
    private final List<Call> patient;
    private final NodeState node;
    private final List<Call> calls;
    private final BiConsumer<Call, Reply> replies;
    private final BitSet replied = new BitSet();
    private boolean landed;

    Flight(NodeState node, List<Call> calls, BiConsumer<Call, Reply> replies, long nowUs) {
        this.node = node;
        this.calls = calls;
        this.replies = replies;
        calls.forEach(call -> call.sentUs = nowUs);
        sentUs = nowUs;
        patient = calls.get(0).pace == Call.Pace.RENEWAL
                ? calls.stream().filter(Call::isDueAPatientTry).toList()
                : List.of();
        patient.forEach(call -> call.hasPatientTry = true);
        deadlineUs =
                nowUs + calls.get(0).pace.timeoutS * 1_000_000L + (patient.isEmpty() ? SLACK_US : PATIENT_SLACK_US);
    }

    /** The future completes with the response, which may be long after the flight was abandoned. */
    Future<?> start(Future<Response> response, boolean batch) {
        node.departed(this);
        return response.compose(head -> read(head, batch))
                .andThen(ended -> patient.forEach(call -> call.hasPatientTry = false))
                .onComplete(done -> abandon("the reply left the call out"), this::failed);
    }

    /** Those whose answers are not here yet, though they do not wait for room. */
    int dueCalls() {
        return calls.get(0).pace == Call.Pace.WAITING ? 0 : calls.size() - replied.cardinality();
    }

    private void failed(Throwable fault) {
        if (!landed) {
            String why = node.failed(fault);
            abandon(fault instanceof InvalidInputException ? Reply.FOREIGN : why);
        }
    }

    private Future<?> read(Response response, boolean batch) {
        node.responded();
        if (!batch || response.status() != 200) {
            return response.body().map(body -> replyToAll(response, body));
        }
        BatchReplies results = new BatchReplies(calls.get(0).replyType, this::reply);
        if (String.valueOf(response.header("Content-Type")).startsWith(Transport.STREAMED)) {
            return response.stream(piece -> readLines(results, piece));
        }
        return response.body().map(body -> readWhole(results, body));
    }

    private void readLines(BatchReplies results, byte[] piece) {
        try {
            results.readLines(piece);
        } catch (IOException notOurs) {
            abandon(Reply.FOREIGN);
        }
    }

    private Flight readWhole(BatchReplies results, byte[] body) {
        try {
            results.readWhole(body);
            return this;
        } catch (IOException notOurs) {
            throw new InvalidInputException("", Reply.FOREIGN);
        }
    }

    private Flight replyToAll(Response response, byte[] body) {
        String retryAfter = response.header("Retry-After");
        double retryAfterS = retryAfter != null && retryAfter.matches("[0-9]{1,6}") ? Integer.parseInt(retryAfter) : 0;
        try {
            Reply reply = Reply.read(
                    response.status(), Json.TOLERANT.createParser(body), calls.get(0).replyType, retryAfterS);
            for (int index = 0; index < calls.size(); index++) {
                reply(reply, index);
            }
        } catch (IOException notText) {
            replyToRest(Reply.none(Reply.FOREIGN));
        }
        return this;
    }

    private void reply(Reply reply, int index) {
        if (index < 0 || index >= calls.size()) {
            return;
        }
        Call call = calls.get(index);
        Reply checked = reply.about(call.id);
        if (!replied.get(index)
                || (call.pace == Call.Pace.RENEWAL && checked.status() == 200 && !call.answer.isDone())) {
            replied.set(index);
            // A promise counts from the sending of the very try that brought it.
            call.sentUs = sentUs;
            // A node that is cut off from its cell still sends its 503s, and the speeds and documents that it holds.
            if (!call.id.isEmpty()
                    && call.pace != Call.Pace.SPEED
                    && checked.status() != Exchange.NO_REPLY
                    && checked.status() < 500) {
                node.heard();
            }
            replies.accept(call, checked);
        }
    }

    private void replyToRest(Reply reply) {
        for (int index = replied.nextClearBit(0); index < calls.size(); index++) {
            reply(reply, index);
        }
    }

    void abandon(String why) {
        if (!landed) {
            landed = true;
            node.landed(this);
            replyToRest(Reply.none(why));
        }
    }
}
