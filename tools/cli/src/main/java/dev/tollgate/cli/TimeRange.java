package dev.tollgate.cli;

import dev.tollgate.model.InvalidInputException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that choose a part of a cluster's history. */
final class TimeRange {
    @Option(names = "--from", paramLabel = "TIME", description = "Such as 2026-03-01 (UTC) or 2026-03-01T09:00+01:00.")
    @Nullable
    String from;

    @Option(names = "--to", paramLabel = "TIME", description = "The first moment that is left out. Default: now.")
    @Nullable
    String to;

    @Option(names = "--without-cell", paramLabel = "NAME", description = "Leaves out a lost cell's queries.")
    List<String> leftOut = new ArrayList<>();

    /** Finds the mistakes that need no cluster. */
    void check() {
        start(Instant.MIN, end(Instant.MAX));
    }

    Instant start(Instant ifAbsent, Instant end) {
        Instant start = from == null ? ifAbsent : time("--from", from);
        if (!start.isBefore(end)) {
            throw new InvalidInputException(
                    "", "The range from " + start + " to " + end + " is empty. Start it earlier.");
        }
        return start;
    }

    Instant end(Instant now) {
        return to == null || time("--to", to).isAfter(now) ? now : time("--to", to);
    }

    private static Instant time(String option, String text) {
        try {
            return text.contains(":")
                    ? OffsetDateTime.parse(text.strip().replace(' ', 'T')).toInstant()
                    : LocalDate.parse(text.strip()).atStartOfDay(ZoneOffset.UTC).toInstant();
        } catch (DateTimeParseException fault) {
            throw new InvalidInputException(
                    option,
                    "is '" + text + "'. Give a day such as 2026-03-01, or a time with its zone: 2026-03-01T09:00Z.");
        }
    }
}
