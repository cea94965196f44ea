package dev.tollgate.model;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonValue;
import org.jspecify.annotations.Nullable;

/**
 * One request about an ID and its reply, as a client saw them. Each retry is an exchange of its own.
 *
 * @param query what a submit sent
 * @param sentUs no later than the request left, in microseconds of the client's clock, which never jumps
 * @param answeredUs no earlier than the reply came, or when the client stopped waiting for it
 * @param status the HTTP status, or {@link #NO_REPLY}
 * @param mayRun as the client took it from the reply
 * @param holder the name that a resume, a completion or a cancellation sent
 */
public record Exchange(
        Op op,
        String id,
        @Nullable Query query,
        String node,
        long sentUs,
        long answeredUs,
        int status,
        @Nullable QueryRecord record,
        boolean mayRun,
        @Nullable String holder) {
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

    public Exchange(
            Op op,
            String id,
            @Nullable Query query,
            String node,
            long sentUs,
            long answeredUs,
            int status,
            @Nullable QueryRecord record) {
        this(op, id, query, node, sentUs, answeredUs, status, record, record != null && record.mayRun(), null);
    }

    public Exchange withHolder(@Nullable String name) {
        return new Exchange(op, id, query, node, sentUs, answeredUs, status, record, mayRun, name);
    }

    /** A line of a client's record, which has the reply as it came. */
    record Line(
            Op op,
            String id,
            @Nullable Query query,
            String node,
            long sentUs,
            long answeredUs,
            int status,
            QueryRecord.@Nullable Flat record,
            @Nullable String holder) {}

    @JsonValue
    Line line() {
        return new Line(
                op,
                id,
                query,
                node,
                sentUs,
                answeredUs,
                status,
                record == null ? null : record.flatten(mayRun),
                holder);
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static Exchange from(Line line) {
        QueryRecord.Flat reply = line.record;
        return new Exchange(
                line.op,
                line.id,
                line.query,
                line.node,
                line.sentUs,
                line.answeredUs,
                line.status,
                reply == null ? null : QueryRecord.from(reply),
                reply != null && Boolean.TRUE.equals(reply.mayRun()),
                line.holder);
    }

    /** What was asked. */
    public enum Op {
        @JsonProperty("submit")
        SUBMIT,
        @JsonProperty("get")
        GET,
        /** A resume is a renewal that names a holder. */
        @JsonProperty("renew")
        @JsonAlias("resume")
        RENEW,
        @JsonProperty("complete")
        COMPLETE,
        @JsonProperty("cancel")
        CANCEL,
        @JsonProperty("speed")
        SPEED
    }
}
