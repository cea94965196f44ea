package dev.tollgate.replica.raft;

import static java.util.Objects.requireNonNull;

import dev.tollgate.replica.raft.PeerStatus.Vitals;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Whether this replica should lead. It judges only against the others, so what slows them all changes nothing. It has
 * no say in who may lead: an unfit replica still votes, and stands if no other can win.
 *
 * <pre>
 * FIT --far slower than a majority, for 3 s--> SLOW --no longer--> RESTING --its rest is over--> FIT
 *                                               ^-------------------+
 * </pre>
 *
 * Only a replica that has given up the lead rests, and twice as long each time, so the lead cannot go to and fro.
 */
final class Fitness {
    private static final long FAR_SLOWER_TIMES = 4;

    /** Less is not worth the move, since the next-best site for a leader is about as much farther from the rest. */
    private static final long FAR_SLOWER_MS = 30;

    static final long CONFIRM_MS = 3000;
    static final long FIRST_REST_MS = Duration.ofMinutes(1).toMillis();
    static final long LONGEST_REST_MS = Duration.ofHours(1).toMillis();

    /** After this long without giving up the lead, the rests begin again with the first. */
    static final long FORGIVEN_MS = Duration.ofHours(6).toMillis();

    private static final long LONG_AGO = Long.MIN_VALUE / 2;

    private long keptUpAtMs;
    private long slowAtMs = LONG_AGO;
    private long gaveUpAtMs = LONG_AGO;
    private long restMs;
    private volatile boolean slow;
    private volatile boolean unfit;

    Fitness(long nowMs) {
        keptUpAtMs = nowMs;
    }

    /** Whether such a delay is worth comparing with the others'. */
    static boolean matters(long delayMs) {
        return isFarSlower(delayMs, 0);
    }

    private static boolean isFarSlower(long delayMs, long otherMs) {
        return delayMs > FAR_SLOWER_TIMES * otherMs + FAR_SLOWER_MS;
    }

    /** {@code others} are the voters that have lately answered. */
    void review(long delayMs, Collection<Vitals> others, int voters, long nowMs) {
        long quicker = others.stream()
                .filter(other -> isFarSlower(delayMs, other.delayMs()))
                .count();
        if (2 * quicker <= voters) {
            keptUpAtMs = nowMs;
        }
        slow = nowMs - keptUpAtMs >= CONFIRM_MS;
        slowAtMs = slow ? nowMs : slowAtMs;
        restMs = !unfit && nowMs - gaveUpAtMs > FORGIVEN_MS ? 0 : restMs;
        unfit = slow || nowMs - slowAtMs < restMs;
    }

    boolean isSlow() {
        return slow;
    }

    /** Slow, or resting. */
    boolean isUnfit() {
        return unfit;
    }

    /** Attempts that follow each other closely count as one. */
    void gaveUpTheLead(long nowMs) {
        if (nowMs - gaveUpAtMs >= FIRST_REST_MS) {
            restMs = Math.min(LONGEST_REST_MS, Math.max(FIRST_REST_MS, 2 * restMs));
        }
        gaveUpAtMs = nowMs;
    }

    /** The fit candidate that would commit soonest without this replica. A tie goes to the earlier one. */
    static Optional<String> heir(List<String> candidates, Map<String, Vitals> others, int voters) {
        return candidates.stream()
                .filter(name -> others.containsKey(name) && !others.get(name).unfit())
                .min(Comparator.comparingLong(name -> commitMs(name, others, voters)));
    }

    private static long commitMs(String leader, Map<String, Vitals> others, int voters) {
        Vitals own = requireNonNull(others.get(leader));
        return own.roundTripsMs().entrySet().stream()
                .filter(trip -> others.containsKey(trip.getKey()))
                .map(trip -> own.delayMs()
                        + trip.getValue()
                        + requireNonNull(others.get(trip.getKey())).delayMs())
                .sorted()
                .skip(voters / 2 - 1L)
                .findFirst()
                .orElse(Long.MAX_VALUE);
    }
}
