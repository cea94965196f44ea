package dev.tollgate.replica.raft.health;

import dev.tollgate.model.CapacityView.ReplicaView;
import dev.tollgate.replica.raft.peers.CoreSupply;
import dev.tollgate.replica.raft.peers.Vitals;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The part of {@link Checkup} that finds a leader whose machine is busy with others' work. It is starved if it loses half its
 * time waiting for a core, its queries suffer for that, and another replica can get far more cores. An overloaded leader has
 * no such replica. See journal/starved-leaders.md.
 */
final class Starvation {
    private static final double MOST_LOST_SHARE = 0.5;

    /** A move costs a cell seconds of long waits, so a leader that adds less than this to each is better left where it is. */
    private static final double BEARABLE_WAIT_MS = 150;

    /** A leader that loses this much may have its backlog in its sockets, where it cannot time it. */
    private static final double UNBEARABLE_LOST_SHARE = 0.7;

    /** Among followers that can get this much of what the best can, the one that is best placed is taken. */
    private static final double NEARLY_THE_BEST = 0.8;

    /**
     * A successor that starves this soon shows that the shortage follows the lead, as under a host's cap on each machine, and
     * holds on. Its predecessor counts as starved meanwhile.
     */
    private static final long TRIAL_MS = 10_000;

    private static final long LONGEST_HOLD_MS = Duration.ofMinutes(5).toMillis();
    private static final long HOLD_AFTER_STRAIN_MS = 30_000;
    private static final long NEVER = Long.MIN_VALUE / 2;

    private @Nullable CoreSupply supply;
    private boolean leads;
    private long roleChangedAtMs = NEVER;
    private long inVainAtMs = NEVER;
    private long strainedAtMs = NEVER;
    private boolean holdsOn;

    /** Whether the leader is held up enough to ask the others what they can get. */
    static boolean isStrained(@Nullable CoreSupply latest) {
        return latest != null && latest.leaderLostShare() >= MOST_LOST_SHARE;
    }

    @Nullable
    CoreSupply supply() {
        return supply;
    }

    /** Returns whether this replica seems starved now. One that {@code wasStarved} stays so while the lead would starve it. */
    boolean review(Checkup.Reading own, Collection<Vitals> others, boolean wasStarved, long nowMs) {
        CoreSupply latest = own.supply();
        CoreSupply mine = latest == null || supply == null ? latest : supply.smoothedWith(latest);
        supply = mine;
        roleChangedAtMs = own.leads() == leads ? roleChangedAtMs : nowMs;
        leads = own.leads();
        boolean onTrial = nowMs - roleChangedAtMs < TRIAL_MS;
        if (latest == null || mine == null || !leads) {
            holdsOn = false;
            inVainAtMs = NEVER;
            return wasStarved
                    && (onTrial || (mine != null && suppliesOf(others).anyMatch(other -> other.wouldStarve(mine))));
        }
        // The latest reading is noisy, and the smoothed one lags, so each has to agree.
        boolean starved = isStrained(mine)
                && (own.traffic().ownWaitMs() > BEARABLE_WAIT_MS || mine.leaderLostShare() >= UNBEARABLE_LOST_SHARE)
                && suppliesOf(others).anyMatch(other -> other.hasFarMoreThan(latest) && other.hasMoreThan(mine));
        strainedAtMs = isStrained(mine) ? nowMs : strainedAtMs;
        if (starved && onTrial && others.stream().anyMatch(one -> one.ailments().contains(ReplicaView.SHORT_OF_CPU))) {
            inVainAtMs = nowMs;
        }
        holdsOn = nowMs - inVainAtMs < LONGEST_HOLD_MS && nowMs - strainedAtMs < HOLD_AFTER_STRAIN_MS;
        inVainAtMs = holdsOn ? inVainAtMs : NEVER;
        return starved && !holdsOn;
    }

    /** Removes the followers that would not do far better, or that another would outdo. */
    void keepTheAblest(Map<String, Vitals> followers) {
        CoreSupply mine = supply;
        followers.values().removeIf(other -> {
            CoreSupply theirs = other.supply();
            return mine == null || theirs == null || other.slow() || !theirs.hasFarMoreThan(mine);
        });
        double most = suppliesOf(followers.values())
                .mapToDouble(CoreSupply::obtainable)
                .max()
                .orElse(0);
        followers
                .values()
                .removeIf(other -> Objects.requireNonNull(other.supply()).obtainable() < NEARLY_THE_BEST * most);
    }

    /** Whether this leader should not hand over to that replica merely because it is the preferred one. */
    boolean keepsLeadFrom(Vitals preferred) {
        CoreSupply theirs = preferred.supply();
        return holdsOn || (supply != null && theirs != null && supply.wouldStarve(theirs));
    }

    private static Stream<CoreSupply> suppliesOf(Collection<Vitals> replicas) {
        return replicas.stream().map(Vitals::supply).filter(Objects::nonNull);
    }
}
