package dev.tollgate.replica.raft.health;

import dev.tollgate.model.CapacityView.ReplicaView;
import dev.tollgate.replica.raft.peers.CoreSupply;
import dev.tollgate.replica.raft.peers.Vitals;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The rule for whether this replica is too sick to lead, and who should lead instead. It has no clock, thread or I/O.
 * Slowness is judged only against the other replicas, so what slows them all changes nothing. See journal/sick-nodes.md.
 *
 * <pre>
 * WELL --far slower than the others, for 2.5 s--> SLOW --no longer--> BACKING OFF --in time--> WELL
 *                                                  ^----------------------+
 * </pre>
 *
 * Only a replica that has given up the lead backs off, and twice as long each time, since some faults show only under a
 * leader's load.
 */
final class Checkup {
    /** What this replica has measured since the last review. {@code cores} is how many its process has used. */
    record Reading(
            double syncMs,
            double lateMs,
            double cores,
            boolean full,
            boolean leads,
            @Nullable CoreSupply supply,
            Traffic traffic) {}

    private static final double FAR_SLOWER_TIMES = 4;

    /** Less is not worth a move, since the next site is often as much farther from the rest. */
    private static final double LEAST_SYNC_MS = 50;

    /** Lower, since a decision waits for a processor several times. */
    private static final double LEAST_LATE_MS = 30;

    /** A process that is late while it gets this much is overloaded, and would pass its load on with the lead. */
    private static final double BUSY_CORES = 0.5;

    private static final double WEIGHT_OF_LATEST = 0.25;
    private static final long FIRST_BACKOFF_MS = Duration.ofSeconds(30).toMillis();
    private static final long LONGEST_BACKOFF_MS = Duration.ofHours(1).toMillis();
    private static final long FORGIVEN_MS = Duration.ofHours(6).toMillis();

    /** Nothing is admitted during a handover, so each that fails doubles the wait for the next. */
    private static final long FIRST_RETRY_MS = 6000;

    private static final int MOST_DOUBLINGS = 6;

    /**
     * A move holds up half a second of queries, and a successor with cold code needs seconds to work off so many. Within one
     * region, the preferred replica would then answer no sooner.
     */
    private static final double HEAVY_PER_SECOND = 500;

    /** One large batch is no heavy traffic. */
    private static final double WEIGHT_OF_LATEST_RATE = 0.05;

    private final Suspicion slow = new Suspicion();
    private final Suspicion starved = new Suspicion();
    private final Starvation starvation = new Starvation();
    private Vitals vitals = new Vitals(0, 0, 0, List.of(), false, null);
    private double perSecond;
    private long reviewedAtMs;
    private long slowAtMs;
    private long backoffMs;
    private boolean backingOff;
    private int failedHandovers;
    private long retryAtMs;

    Checkup(long nowMs) {
        reviewedAtMs = nowMs;
    }

    /** Whether the reading would be far slower than a perfect replica's. */
    static boolean isWorthComparing(Reading own) {
        return own.syncMs > LEAST_SYNC_MS || own.lateMs > LEAST_LATE_MS;
    }

    Vitals vitals() {
        return vitals;
    }

    /** Whether it is slow, or may soon be found so. */
    boolean isSuspect() {
        return slow.hasEvidence();
    }

    /** {@code others} are those of the replicas that have lately been heard. */
    void review(Reading own, Collection<Vitals> others, long nowMs) {
        slow.weigh(symptom(own, others), nowMs - reviewedAtMs);
        boolean seemsStarved = starvation.review(own, others, starved.verdict() != null, nowMs);
        starved.weigh(seemsStarved ? ReplicaView.SHORT_OF_CPU : null, nowMs - reviewedAtMs);
        String slowness = slow.verdict() != null ? slow.verdict() : starved.verdict();
        reviewedAtMs = nowMs;
        perSecond += WEIGHT_OF_LATEST_RATE * (own.traffic.perSecond() - perSecond);
        List<String> ailments = new ArrayList<>();
        if (slowness != null) {
            ailments.add(slowness);
            slowAtMs = nowMs;
        }
        if (own.full) {
            ailments.add(ReplicaView.DISK_FULL);
        }
        backingOff &= nowMs - slowAtMs < backoffMs;
        if (nowMs - slowAtMs > FORGIVEN_MS) {
            backoffMs = 0;
        }
        vitals = new Vitals(
                smoothed(vitals.syncMs(), own.syncMs),
                smoothed(vitals.lateMs(), own.lateMs),
                Math.max(vitals.peakCores(), own.cores),
                List.copyOf(ailments),
                backingOff,
                starvation.supply());
    }

    /** With nobody to compare with, a replica that was slow stays so until its own figures are good. */
    private @Nullable String symptom(Reading own, Collection<Vitals> others) {
        if (others.isEmpty()) {
            return isWorthComparing(own) ? slow.verdict() : null;
        }
        // A starved process is also late to write, which is not its disk's fault.
        double diskMs = own.syncMs - FAR_SLOWER_TIMES * Math.max(own.lateMs, vitals.lateMs());
        if (holdsForHalf(others, other -> syncsFarSlower(diskMs, other))) {
            return ReplicaView.SLOW_DISK;
        }
        // Under equal quotas only the leader is throttled. So the other must have shown that it can get more.
        boolean throttled = own.cores < BUSY_CORES
                && holdsForHalf(others, other -> wakesFarLater(own.lateMs, other) && other.peakCores() > 2 * own.cores);
        return throttled ? ReplicaView.SHORT_OF_CPU : null;
    }

    /**
     * Whom this replica, as the leader, should hand over to now.
     *
     * @param followers the voters that keep up with the log, the best placed first
     */
    Optional<String> successor(Map<String, Vitals> followers, Predicate<Set<String>> isMajority) {
        if (failedHandovers > 0 && reviewedAtMs < retryAtMs) {
            return Optional.empty();
        }
        Map<String, Vitals> able = new LinkedHashMap<>(followers);
        if (starved.verdict() != null && slow.verdict() == null) {
            // It still has the cores to follow, so it counts towards its successor's majority.
            starvation.keepTheAblest(able);
        } else if (slow.verdict() != null) {
            able.values().removeIf(other -> other.slow() || !isFarQuicker(other));
            // Without a quick majority, the successor's commits would wait for a slow replica all the same.
            if (!isMajority.test(able.keySet())) {
                return Optional.empty();
            }
            // Slowness that follows the lead would otherwise send it round the cell without end.
            able.values().removeIf(other -> backingOff && other.backingOff());
        } else {
            able.values().removeIf(other -> !vitals.full() || !other.wantsLead());
        }
        // A follower may seem well and yet be unable to win, so each failure passes the turn to the next.
        return able.entrySet().stream()
                .sorted(Map.Entry.comparingByValue(
                        Comparator.comparing(Vitals::full).thenComparing(Vitals::backingOff)))
                .map(Map.Entry::getKey)
                .skip(failedHandovers % Math.max(1, able.size()))
                .findFirst();
    }

    /** Whether handing the lead back to the preferred replica would now cost more than it gains. */
    boolean keepsLeadFrom(Vitals preferred, boolean inItsRegion) {
        return (inItsRegion && perSecond >= HEAVY_PER_SECOND) || starvation.keepsLeadFrom(preferred);
    }

    /** Call it whenever this replica is found not to lead. */
    void follows() {
        failedHandovers = 0;
    }

    /** It counts as failed until {@link #follows}. One that is tried again adds nothing to the backoff. */
    void handedOver() {
        retryAtMs = reviewedAtMs + (FIRST_RETRY_MS << Math.min(failedHandovers++, MOST_DOUBLINGS));
        if (vitals.slow() && !backingOff) {
            backingOff = true;
            backoffMs = Math.min(LONGEST_BACKOFF_MS, Math.max(FIRST_BACKOFF_MS, 2 * backoffMs));
        }
    }

    /** This replica is known to be slow, so half the margin will do, and a follower's noise does not delay the move. */
    private boolean isFarQuicker(Vitals other) {
        return syncsFarSlower(2 * vitals.syncMs(), other) || wakesFarLater(2 * vitals.lateMs(), other);
    }

    /** On a crowded machine a sync also waits for a processor. */
    private static boolean syncsFarSlower(double syncMs, Vitals other) {
        return syncMs > FAR_SLOWER_TIMES * (other.syncMs() + other.lateMs()) + LEAST_SYNC_MS;
    }

    private static boolean wakesFarLater(double lateMs, Vitals other) {
        return lateMs > FAR_SLOWER_TIMES * other.lateMs() + LEAST_LATE_MS;
    }

    private static boolean holdsForHalf(Collection<Vitals> others, Predicate<Vitals> test) {
        return 2 * others.stream().filter(test).count() >= others.size();
    }

    private static double smoothed(double before, double latest) {
        return before + WEIGHT_OF_LATEST * (latest - before);
    }
}
