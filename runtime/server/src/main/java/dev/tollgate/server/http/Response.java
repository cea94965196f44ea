package dev.tollgate.server.http;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tollgate.admission.Answer;
import dev.tollgate.model.Decision;
import dev.tollgate.model.FenceBasis;
import dev.tollgate.model.Footprint;
import dev.tollgate.model.GroupRenewal;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryRecord;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A status and a body, which is written as JSON unless it is {@link Raw}. */
record Response(int status, Object body, int pauseS) {
    Response(int status, Object body) {
        this(status, body, 0);
    }

    /** A body that is already in its final form. */
    record Raw(String contentType, byte[] bytes) {}

    /** RFC 9457 problem details. */
    record Problem(
            String type,
            String title,
            int status,
            String detail,
            @Nullable String field) {}

    record Pending(String id, String decision) {}

    /** {@code lackingCells} did not answer, and may still go by an earlier version. */
    record Amended(
            long version,
            List<String> fencedCells,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> lackingCells) {}

    /** JSON that is made already, and that several callers may share. */
    static Response json(byte[] bytes) {
        return ok(new Raw(HttpFront.JSON, bytes));
    }

    /** Of the bodies whose size clients choose. */
    long footprint() {
        if (body instanceof QueryRecord record) {
            return Footprint.of(record.decision());
        } else if (body instanceof GroupRenewal renewal) {
            return renewal.bytes();
        } else if (body instanceof Decision decision) {
            return Footprint.of(decision);
        }
        return body instanceof Query query ? Footprint.of(query) : body instanceof Raw raw ? raw.bytes.length : 0;
    }

    /** Set if the request was not answered, and should be sent again. */
    @Nullable
    Integer retryAfterS() {
        return status == 429 || status == 503 ? Math.max(1, pauseS) : null;
    }

    private Response withPause(int seconds) {
        return new Response(status, body, seconds);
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
        } else if (answer instanceof Answer.GroupRenewed renewed) {
            return ok(renewed.renewal());
        } else if (answer instanceof Answer.GroupUnknown) {
            return problem(
                    409,
                    "round",
                    "does not follow the group's last, or the group has ended. Nothing was renewed. Add the leases to a group with a new name, in its round 1.");
        } else if (answer instanceof Answer.Allowed allowed) {
            return ok(allowed.grant());
        } else if (answer instanceof Answer.NotAllowed refused) {
            return refused.held()
                    ? problem(
                            402,
                            "",
                            "This site's allowance went to another relay, or to this one before it restarted, or its resent bytes cannot be paid for. Submit a new query, or one that replaces this.")
                    : problem(409, "id", "holds no lease.");
        } else if (answer instanceof Answer.Synced synced) {
            return ok(new Amended(synced.charter().version(), synced.fencedCells(), List.of()));
        } else if (answer instanceof Answer.Unknown) {
            return problem(404, "id", "has no decision, and is not waiting. Submit its query.");
        } else if (answer instanceof Answer.Invalid invalid) {
            boolean stale = invalid.field().equals(BaseVersion.PARAMETER)
                    || invalid.field().equals(FenceBasis.PARAMETER);
            return problem(stale ? 409 : 400, invalid.field(), invalid.problem());
        } else if (answer instanceof Answer.Gone gone) {
            return problem(410, "", gone.why());
        } else if (answer instanceof Answer.Lost lost) {
            return problem(410, "", lost.why());
        } else if (answer instanceof Answer.Overloaded overloaded) {
            return overloaded.cellsFault()
                    ? problem(503, "", overloaded.why() + " Send the request again later.")
                    : problem(429, "", overloaded.why() + " Send the request again shortly.")
                            .withPause(overloaded.pauseS());
        } else if (answer instanceof Answer.Unavailable unavailable) {
            return problem(503, "", unavailable.why() + " The outcome is unknown: send the same request again.");
        }
        throw new IllegalArgumentException("No public form: " + answer.getClass());
    }
}
