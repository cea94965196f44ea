package dev.tollgate.model;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import org.jspecify.annotations.Nullable;

/**
 * A query that arrives at {@code atS} and, if admitted, completes {@code runsS} later.
 *
 * @param time the date and time of its arrival, if that is known
 * @param waitedS how much of its wait it has used up by {@code atS}
 */
public record TraceLine(
        double atS,
        double runsS,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Instant time,
        @Nullable Double waitedS,
        Query query) {
    /** An {@code atS} from this on is taken for a Unix time. */
    public static final double LEAST_UNIX_TIME_S = 1e8;

    private static final double MAX_S = 1e10;

    public TraceLine {
        Require.between("at_s", atS, 0, MAX_S);
        Require.between("runs_s", runsS, 0, MAX_S);
        if (waitedS != null) {
            Require.between("waited_s", waitedS, 0, MAX_S);
        }
        if (time != null && Math.abs(time.getEpochSecond()) > MAX_S) {
            throw new InvalidInputException("time", "is " + time + ". Give a year from 1700 to 2200.");
        }
    }

    public TraceLine(double atS, double runsS, Query query) {
        this(atS, runsS, null, query);
    }

    public TraceLine(double atS, double runsS, @Nullable Instant time, Query query) {
        this(atS, runsS, time, null, query);
    }

    @JsonCreator
    static TraceLine checked(
            @Nullable Double atS,
            @Nullable Double runsS,
            @Nullable String time,
            @Nullable Double waitedS,
            @Nullable Query query) {
        return new TraceLine(
                Require.present("at_s", atS),
                Require.present("runs_s", runsS),
                time == null ? null : parse(time),
                waitedS,
                Require.present("query", query));
    }

    private static Instant parse(String time) {
        try {
            return OffsetDateTime.parse(time.replace(' ', 'T')).toInstant();
        } catch (DateTimeParseException fault) {
            throw new InvalidInputException(
                    "time", "is '" + time + "'. Give a date, a time and a zone, as in 2026-03-17T09:00:00Z.");
        }
    }

    /** The Unix time at which {@code atS} was 0. Without a {@code time}, that is a midnight. */
    public double originS() {
        return time == null ? 0 : time.toEpochMilli() / 1e3 - atS;
    }

    public TraceLine withQuery(Query other) {
        return new TraceLine(atS, runsS, time, waitedS, other);
    }

    /** Its query then states what is left of its wait and its deadline. Call it before the query is offered to anything. */
    public TraceLine withWaitLeft(Estate estate) {
        return waitedS == null ? this : withWaitLeft(estate.rulesOf(query.tenant()));
    }

    /** The same, by the rules of its tenant. */
    public TraceLine withWaitLeft(TenantLimit rules) {
        if (waitedS == null) {
            return this;
        }
        Query left = query.withMaxWaitS(Math.max(Query.NO_WAIT_S, rules.maxWaitS(query) - waitedS));
        Double withinS = rules.finishWithinS(query);
        if (withinS != null) {
            // With no max_wait_s, it waits for as long as its deadline allows.
            left = (rules.maxWaitS(query) == 0 ? query : left)
                    .withFinishWithinS(Math.max(query.durationS(), withinS - waitedS));
        }
        return new TraceLine(atS, runsS, time, left);
    }
}
