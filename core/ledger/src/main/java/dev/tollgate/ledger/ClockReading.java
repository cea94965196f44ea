package dev.tollgate.ledger;

import org.jspecify.annotations.Nullable;

/**
 * What an agent's monotonic clock showed. Two readings of one clock tell how much time passed between them. A stored format.
 *
 * @param clock names one run of the agent
 * @param dateMs by its wall clock, which counts only together with those of most other sites. Null in old logs.
 */
public record ClockReading(
        long clock, long micros, @Nullable Long dateMs) {
    public ClockReading(long clock, long micros) {
        this(clock, micros, null);
    }
}
