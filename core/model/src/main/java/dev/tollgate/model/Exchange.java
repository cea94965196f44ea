package dev.tollgate.model;

import com.fasterxml.jackson.annotation.JsonProperty;
import org.jspecify.annotations.Nullable;

/**
 * One request about an ID and its reply, as a client saw them. Each retry is an exchange of its own.
 *
 * @param query what a submit sent
 * @param sentUs no later than the request left, in microseconds of the client's clock, which never jumps
 * @param answeredUs no earlier than the reply came, or when the client stopped waiting for it
 * @param status the HTTP status, or {@link #NO_REPLY}
 */
public record Exchange(
        Op op,
        String id,
        @Nullable Query query,
        String node,
        long sentUs,
        long answeredUs,
        int status,
        @Nullable QueryRecord record) {
    public static final int NO_REPLY = 0;

    public Exchange {
        Require.present("op", op);
        Require.present("id", id);
        if (op == Op.SUBMIT) {
            Require.present("query", query);
        }
        if (answeredUs < sentUs) {
            throw new InvalidInputException("answered_us", "is before sent_us. Use a clock that never goes back.");
        }
    }

    /** What was asked. */
    public enum Op {
        @JsonProperty("submit")
        SUBMIT,
        @JsonProperty("get")
        GET,
        @JsonProperty("renew")
        RENEW,
        @JsonProperty("complete")
        COMPLETE,
        @JsonProperty("cancel")
        CANCEL
    }
}
