package dev.tollgate.ledger;

/**
 * What an agent's monotonic clock showed. Two readings of one clock tell how much time passed between them. A stored format.
 *
 * @param clock names one run of the agent
 */
public record ClockReading(long clock, long micros) {}
