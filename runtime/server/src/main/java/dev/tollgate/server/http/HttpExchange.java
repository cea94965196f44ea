package dev.tollgate.server.http;

import dev.tollgate.admission.Answer;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.server.routing.Deadline;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A request that has passed the gate and arrived in full.
 *
 * @param variable the variable part of the path
 */
record HttpExchange(
        Caller caller, String variable, Map<String, List<String>> parameters, byte[] body, RequestContext visit) {
    private static final Pattern NO_BODY = Pattern.compile("\\s*+(\\{\\s*+}\\s*+)?");

    private static final Response TOO_LATE = Response.of(new Answer.Unavailable("A cell did not answer in time."));

    /** Once, from any thread. */
    void respond(Response response) {
        visit.respond(response);
    }

    /** Whatever the work is waiting for, the caller hears within its time. */
    <T> void respondWith(CompletableFuture<T> result, Function<T, Response> form) {
        var unused = result.thenApply(form)
                .completeOnTimeout(TOO_LATE, deadline().lastMomentInMs(), TimeUnit.MILLISECONDS)
                .exceptionally(fault -> HttpFront.failure(fault.getCause() == null ? fault : fault.getCause()))
                .thenAccept(this::respond);
    }

    /** An empty object passes, since many HTTP libraries send one, and it asks for nothing. */
    void checkNoBody() {
        if (body.length > 0
                && !NO_BODY.matcher(new String(body, StandardCharsets.UTF_8)).matches()) {
            throw new InvalidInputException("", "This path takes no body, and would ignore this one. Send none.");
        }
    }

    @Nullable
    String text(String name) {
        List<String> values = parameters.get(name);
        return values == null ? null : values.get(0);
    }

    long count(String name, long absent) {
        String text = text(name);
        if (text != null && !text.matches("[0-9]{1,18}")) {
            throw new InvalidInputException(name, "has the wrong form. Give a whole number, 0 or more.");
        }
        return text == null ? absent : Long.parseLong(text);
    }

    /** A {@code +} that was not escaped arrives as a space. */
    @Nullable
    Instant time(String name) {
        String text = text(name);
        if (text != null && !text.matches("[0-9]{4}-.*")) {
            throw new InvalidInputException(
                    name, "does not begin with a year of four digits. Give a day such as 2026-03-01.");
        }
        try {
            return text == null
                    ? null
                    : text.contains(":")
                            ? OffsetDateTime.parse(text.replace(' ', '+')).toInstant()
                            : LocalDate.parse(text).atStartOfDay(ZoneOffset.UTC).toInstant();
        } catch (DateTimeParseException fault) {
            throw new InvalidInputException(
                    name,
                    "has the wrong form. Give a day such as 2026-03-01, or a time with its zone: 2026-03-01T09:00Z.");
        }
    }

    Deadline deadline() {
        Double given = seconds("timeout_s");
        double seconds = given == null ? Limits.DEFAULT_TIMEOUT_S : given;
        long timeoutMs = Math.round(1000 * Math.min(seconds, Limits.LONGEST_TIMEOUT_S));
        return Deadline.after(Math.max(0, timeoutMs - visit.queuedMs()), visit::hungUp);
    }

    @Nullable
    Double seconds(String name) {
        String text = text(name);
        if (text == null) {
            return null;
        }
        double seconds;
        try {
            seconds = Double.parseDouble(text);
        } catch (NumberFormatException notNumber) {
            seconds = -1;
        }
        if (seconds < 0 || !Double.isFinite(seconds)) {
            throw new InvalidInputException(name, "has the wrong form. Give seconds, 0 or more.");
        }
        return seconds;
    }
}
