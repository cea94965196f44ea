package dev.tollgate.model;

import static java.util.Objects.requireNonNullElse;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.List;

/**
 * What reports must know of a cell's time, and its events cannot say, since they never change. All periods are in
 * corrected dates. A stored format.
 *
 * @param outages in which no lease could be renewed
 * @param undated in which no clock ties the events to a known date. The corrections only keep those events in order.
 * @param guessed those of the corrections that were inferred below {@link Capability#STATED_TIME}. Their events are undated too.
 */
public record Chronology(
        List<DateCorrection> dateCorrections,
        List<Period> outages,
        List<Period> undated,
        List<DateCorrection> guessed) {
    public static final Chronology NONE = new Chronology(List.of(), List.of(), List.of(), List.of());

    /** The start of the year 9999, which ends a period that still goes on. */
    public static final long NO_END_MS = 253_370_764_800_000L;

    private static final MathContext TWO_DIGITS = new MathContext(2, RoundingMode.DOWN);

    /** It includes its start, but not its end. */
    public record Period(long fromMs, long toMs) {}

    /** A leader of release 0.5.0 gives at most the corrections. */
    public Chronology {
        dateCorrections = requireNonNullElse(dateCorrections, List.of());
        outages = requireNonNullElse(outages, List.of());
        undated = requireNonNullElse(undated, List.of());
        guessed = requireNonNullElse(guessed, dateCorrections);
    }

    public Event correct(Event event) {
        return DateCorrection.apply(dateCorrections, event);
    }

    /** Whether the latest events are undated, so that a correction may yet come for them. */
    public boolean endsUndated() {
        return undated.stream().anyMatch(period -> period.toMs == NO_END_MS);
    }

    public boolean isUndated(Event corrected) {
        long timeMs = corrected.time().toEpochMilli();
        return undated.stream().anyMatch(period -> period.fromMs <= timeMs && timeMs < period.toMs)
                || guessed.stream()
                        .anyMatch(one -> one.afterSeq() < corrected.seq() && corrected.seq() <= one.lastSeq());
    }

    /** How far into an outage the query's holder may run. Accounts keep a sum for each length, so it has only two digits. */
    public static long leaseMs(Query query) {
        return BigDecimal.valueOf((long) (query.leaseS() * 1000))
                .round(TWO_DIGITS)
                .longValue();
    }

    /** The part of that time in which a lease of that length had run out, since an outage kept it from being renewed. */
    public long lapsedMs(long fromMs, long toMs, long leaseMs) {
        long lapsedMs = 0;
        for (Period outage : outages) {
            lapsedMs += Math.max(0, Math.min(toMs, outage.toMs) - Math.max(fromMs, outage.fromMs + leaseMs));
        }
        return lapsedMs;
    }
}
