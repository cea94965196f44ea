package dev.tollgate.ledger;

/** The true date is no earlier than the one, and no later than the other. In microseconds of Unix time. A stored format. */
public record DateBounds(long earliestMicros, long latestMicros) {
    /** Stands for no bound. It is in the year 9999, so that it still has a day and a month. */
    private static final long FAR_MICROS = 253_402_214_400_000_000L;

    /** A monotonic clock may be fast or slow by one part in this many, as loans assume too. */
    private static final long RATE_ERROR_PARTS = 100;

    public static final DateBounds UNKNOWN = new DateBounds(-FAR_MICROS, FAR_MICROS);

    /** What a wall clock that shows this says. It counts whole milliseconds. */
    public static DateBounds ofMs(long dateMs) {
        long micros = Math.max(-FAR_MICROS / 1000, Math.min(FAR_MICROS / 1000, dateMs)) * 1000;
        return new DateBounds(micros, micros + 999);
    }

    public long earliestMs() {
        return Math.floorDiv(earliestMicros, 1000);
    }

    public long latestMs() {
        return Math.floorDiv(latestMicros, 1000);
    }

    public boolean hasLatest() {
        return latestMicros < FAR_MICROS;
    }

    /** The bounds after a time of unknown length. */
    public DateBounds withoutLatest() {
        return new DateBounds(earliestMicros, FAR_MICROS);
    }

    /** The bounds once a monotonic clock has counted between so few and so many microseconds. Negative ones look back. */
    public DateBounds after(long leastMicros, long mostMicros) {
        return new DateBounds(
                earliestMicros + leastMicros - Math.abs(leastMicros) / RATE_ERROR_PARTS,
                hasLatest() ? latestMicros + mostMicros + Math.abs(mostMicros) / RATE_ERROR_PARTS : FAR_MICROS);
    }

    /** What both allow. If that is nothing, the other is believed, and this is its nearer end. */
    public DateBounds within(DateBounds other) {
        return new DateBounds(other.clamp(earliestMicros), other.clamp(latestMicros));
    }

    /** What either allows. */
    public DateBounds span(DateBounds other) {
        return new DateBounds(
                Math.min(earliestMicros, other.earliestMicros), Math.max(latestMicros, other.latestMicros));
    }

    public long clamp(long micros) {
        return Math.max(earliestMicros, Math.min(latestMicros, micros));
    }
}
