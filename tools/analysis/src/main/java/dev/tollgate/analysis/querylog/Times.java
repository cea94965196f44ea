package dev.tollgate.analysis.querylog;

import dev.tollgate.analysis.querylog.Spelling.DateOrder;
import dev.tollgate.model.InvalidInputException;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads the dates and times of one file. */
final class Times {
    private static final Pattern DATE_AND_TIME = Pattern.compile(
            "(?<date>.+?),?[T ]+(?<clock>\\d{1,2}:\\d\\d(:\\d\\d([.,]\\d{1,9})?)?) ?(?<half>[AaPp][Mm]\\b)? ?(?<zone>\\S+)?");
    private static final Pattern YEAR_LAST = Pattern.compile("(\\d{1,2})([/.-])(\\d{1,2})\\2(\\d{4}|\\d{2})\\b");
    private static final Pattern EPOCH = Pattern.compile("\\d{10}([.,]\\d{1,9})?|\\d{13}|\\d{16}|\\d{19}");
    private static final int LONGEST = 100;
    private static final Instant LATEST = Instant.parse("2200-01-01T00:00:00Z");
    private static final DateTimeFormatter CLEAR_DATE =
            format("[uuuu-M-d][uuuu/M/d][d MMMM uuuu][d MMM uuuu][d-MMM-uuuu][d-MMM-uu][MMMM d, uuuu][MMM d, uuuu]");
    private static final DateTimeFormatter CLOCK_24 = clock("H", "");
    private static final DateTimeFormatter CLOCK_12 = clock("h", "a");

    private final Spelling spelling;
    /** The orders that the file's clear dates have. */
    private final Set<DateOrder> seen = EnumSet.noneOf(DateOrder.class);

    Times(Spelling spelling) {
        this.spelling = spelling;
    }

    /** Every cell is learned from before any is read. */
    void learn(String cell) {
        Matcher date = YEAR_LAST.matcher(cell);
        if (!date.lookingAt()) {
            return;
        }
        if (!mayBeginWithYear(date) && (date.group(2).equals(".") || Integer.parseInt(date.group(1)) > 12)) {
            seen.add(DateOrder.DMY);
        } else if (Integer.parseInt(date.group(3)) > 12) {
            seen.add(DateOrder.MDY);
        }
    }

    /** 26/03/17 is in 2026 in Spark's logs, and in 2017 in Britain. */
    private static boolean mayBeginWithYear(Matcher date) {
        return date.group(1).length() == 2
                && Integer.parseInt(date.group(3)) <= 12
                && Integer.parseInt(date.group(4)) <= 31;
    }

    Instant instant(String column, String text) {
        if (text.length() > LONGEST) {
            throw unreadable(column, text.substring(0, LONGEST) + "...");
        }
        Instant instant = EPOCH.matcher(text).matches() ? sinceEpoch(text) : dateAndTime(column, text);
        if (instant.isBefore(Instant.EPOCH) || instant.isAfter(LATEST)) {
            throw new InvalidInputException(column, "is '" + text + "'. Give a time from 1970 to 2199.");
        }
        return instant;
    }

    /** Ten digits are seconds, and each three more a thousandth of that. */
    private static Instant sinceEpoch(String text) {
        String digits = text.replaceAll("[.,]", "") + "0".repeat(9);
        return Instant.ofEpochSecond(Long.parseLong(digits, 0, 10, 10), Long.parseLong(digits, 10, 19, 10));
    }

    private Instant dateAndTime(String column, String text) {
        Matcher parts = DATE_AND_TIME.matcher(text);
        try {
            if (parts.matches()) {
                String clock = parts.group("clock").replace(',', '.');
                LocalTime time = parts.group("half") == null
                        ? LocalTime.parse(clock, CLOCK_24)
                        : LocalTime.parse(clock + parts.group("half"), CLOCK_12);
                ZoneId place = parts.group("zone") == null ? spelling.zone() : ZoneId.of(parts.group("zone"));
                return inZone(column, date(column, parts.group("date")).atTime(time), place);
            }
        } catch (DateTimeException fault) {
            throw unreadable(column, text);
        }
        throw unreadable(column, text);
    }

    private LocalDate date(String column, String text) {
        Matcher date = YEAR_LAST.matcher(text);
        if (!date.matches()) {
            return LocalDate.parse(text, CLEAR_DATE);
        }
        int first = Integer.parseInt(date.group(1));
        int second = Integer.parseInt(date.group(3));
        int year = Integer.parseInt(date.group(4)) + (date.group(4).length() == 2 ? 2000 : 0);
        DateOrder order = spelling.dateOrder() == null && seen.size() == 1
                ? seen.iterator().next()
                : spelling.dateOrder();
        if (order == DateOrder.YMD && date.group(4).length() == 2) {
            return LocalDate.of(2000 + first, second, year - 2000);
        }
        if (order == DateOrder.YMD || (order == null && (first != second || mayBeginWithYear(date)))) {
            throw new InvalidInputException(
                    column,
                    "has the date '" + text + "', and the file does not show whether days, months or years come first."
                            + " Give --date-order dmy, mdy or ymd.");
        }
        return order == DateOrder.DMY ? LocalDate.of(year, second, first) : LocalDate.of(year, first, second);
    }

    private static Instant inZone(String column, LocalDateTime local, ZoneId place) {
        if (place.getRules().getValidOffsets(local).size() != 1) {
            throw new InvalidInputException(
                    column, "is " + local + ", when the clocks of " + place + " change. Add its offset, as in +01:00.");
        }
        return local.atZone(place).toInstant();
    }

    private static InvalidInputException unreadable(String column, String text) {
        return new InvalidInputException(
                column, "is '" + text + "'. Give a date and a time of day, such as 2026-03-17 09:00:05.");
    }

    private static DateTimeFormatter format(String pattern) {
        return new DateTimeFormatterBuilder()
                .parseCaseInsensitive()
                .appendPattern(pattern)
                .toFormatter(Locale.US)
                .withResolverStyle(ResolverStyle.STRICT);
    }

    private static DateTimeFormatter clock(String hour, String half) {
        return new DateTimeFormatterBuilder()
                .parseCaseInsensitive()
                .appendPattern(hour + ":mm[:ss]")
                .appendFraction(ChronoField.NANO_OF_SECOND, 0, 9, true)
                .appendPattern(half)
                .toFormatter(Locale.US)
                .withResolverStyle(ResolverStyle.STRICT);
    }
}
