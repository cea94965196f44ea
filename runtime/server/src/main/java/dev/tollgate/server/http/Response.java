package dev.tollgate.server.http;

import dev.tollgate.admission.Answer;
import dev.tollgate.model.InvalidInputException;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A status and a body, which is written as JSON unless it is {@link Raw}. */
record Response(int status, Object body) {
    /** A body that is already in its final form. */
    record Raw(String contentType, byte[] bytes) {}

    /** JSON that may be large. It is made away from the event loops, and counts against a limit until it is sent. */
    record Report(byte[] json) {}

    /** RFC 9457 problem details. */
    record Problem(
            String type,
            String title,
            int status,
            String detail,
            @Nullable String field) {}

    record Pending(String id, String decision) {}

    record Amended(long version, List<String> fencedCells) {}

    /** Set if the request was not answered, and should be sent again. */
    @Nullable
    Integer retryAfterS() {
        return status == 429 || status == 503 ? 1 : null;
    }

    static Response ok(Object body) {
        return new Response(200, body);
    }

    static Response problem(int status, String field, String problem) {
        String title = HttpResponseStatus.valueOf(status).reasonPhrase();
        String detail = field.isEmpty() ? problem : field + ": " + problem;
        return new Response(status, new Problem("about:blank", title, status, detail, field.isEmpty() ? null : field));
    }

    static Response of(InvalidInputException fault) {
        return problem(400, fault.field(), fault.problem());
    }

    static Response of(Answer answer) {
        if (answer instanceof Answer.Recorded recorded) {
            return ok(recorded.record());
        } else if (answer instanceof Answer.Conflict conflict) {
            return new Response(409, conflict.record());
        } else if (answer instanceof Answer.Pending pending) {
            return new Response(202, new Pending(pending.id(), "pending"));
        } else if (answer instanceof Answer.Quoted quoted) {
            return ok(quoted.decision());
        } else if (answer instanceof Answer.Synced synced) {
            return ok(new Amended(synced.charter().version(), synced.fencedCells()));
        } else if (answer instanceof Answer.Unknown) {
            return problem(404, "id", "has no decision, and is not waiting. Submit its query.");
        } else if (answer instanceof Answer.Invalid invalid) {
            return problem(400, invalid.field(), invalid.problem());
        } else if (answer instanceof Answer.Gone gone) {
            return problem(410, "", gone.why());
        } else if (answer instanceof Answer.Overloaded overloaded) {
            return problem(429, "", overloaded.why() + " Send the request again shortly.");
        } else if (answer instanceof Answer.Unavailable unavailable) {
            return problem(503, "", unavailable.why() + " The outcome is unknown: send the same request again.");
        }
        throw new IllegalArgumentException("No public form: " + answer.getClass());
    }
}
