package dev.tollgate.replica.store;

/** A committed entry, with its term's {@linkplain Terms stamp}. */
public record StampedPosition(Position position, long stamp) {}
