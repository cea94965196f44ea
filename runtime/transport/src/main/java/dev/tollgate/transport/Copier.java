package dev.tollgate.transport;

import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * Chooses which of a node's small messages take a second connection too. A lost packet stalls its connection for a round
 * trip or more, and two seldom stall at once. journal/packet-loss.md has the figures. Any thread may call it.
 */
final class Copier {
    /** Shorter paths seldom lose packets, and would pay for the copies all the same. */
    private static final long FAR_MS = 50;

    /** With more, each of the two connections would be stalled much of the time. */
    private static final int MOST_PER_S_OF_A_CONNECTION = 100;

    /** A busier node needs its processor, and so do those that it writes to. */
    private static final int MOST_PER_S = 1500;

    private final LongSupplier clockMs;
    private final Trickle ofNode = new Trickle(MOST_PER_S, () -> true);

    Copier(LongSupplier clockMs) {
        this.clockMs = clockMs;
    }

    /** For one connection: it is offered each message, and passes on those that are worth a copy. */
    <T> Predicate<T> filter(LongSupplier roundTripMs, Predicate<T> second) {
        Trickle ofConnection = new Trickle(MOST_PER_S_OF_A_CONNECTION, () -> roundTripMs.getAsLong() >= FAR_MS);
        return message -> {
            long nowMs = clockMs.getAsLong();
            boolean nodeIsQuiet = ofNode.includes(nowMs);
            return ofConnection.includes(nowMs) && nodeIsQuiet && second.test(message);
        };
    }
}
