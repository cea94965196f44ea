package dev.tollgate.replica.raft;

import dev.tollgate.replica.store.Position;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What one replica tells another that polls it.
 *
 * @param incarnation drawn at each start of the process
 * @param last the end of its log, which is synced that far
 * @param current whether it has caught up, knows a leader and has applied nearly all that is committed
 * @param details null from a replica of release 0.1
 */
record PeerStatus(
        long incarnation,
        long term,
        Position last,
        boolean current,
        @Nullable Details details) {
    /**
     * These travel by their names.
     *
     * @param voters by its log, with both the old and the new ones while they change
     * @param listed how many replicas its configuration file lists
     * @param vitals null from earlier releases, which also pass over it
     */
    record Details(
            boolean leads,
            List<String> voters,
            boolean votersAreChanging,
            int listed,
            Readiness readiness,
            Contact contact,
            Callback callback,
            @Nullable Vitals vitals) {}

    /**
     * How quick it is.
     *
     * @param delayMs what its disk and the wait for a processor have lately added to an entry's time
     * @param unfit it should lead only if no other can
     * @param roundTripsMs to the other replicas, by name
     */
    record Vitals(long delayMs, boolean unfit, Map<String, Long> roundTripsMs) {}

    /**
     * How far the restart rule lets it take part.
     *
     * @param votesFor the shortest log that it would vote for, or null if it does not vote yet
     * @param restored its folder is a backup, and it has not caught up since
     * @param acceptsLoss the operator has overridden the rule there, and the cell has had no leader since
     */
    record Readiness(@Nullable Position votesFor, boolean mayStand, boolean restored, boolean acceptsLoss) {}

    /**
     * Its contact with a leader.
     *
     * @param leaderGone it has had no leader yet, or has found that the last one no longer runs or leads
     */
    record Contact(long silenceMs, boolean leaderGone) {}

    /**
     * What it found when it dialled the asker's name.
     *
     * @param fault why the dial failed
     */
    record Callback(Reached reached, @Nullable String fault) {}

    /** Which process answered a callback. */
    enum Reached {
        NOT_YET,
        THE_ASKER,
        ANOTHER_PROCESS,
        NOBODY
    }

    int voterCount() {
        return details == null ? 0 : details.voters.size();
    }

    @Nullable
    Vitals vitals() {
        return details == null ? null : details.vitals;
    }

    boolean unfit() {
        Vitals vitals = vitals();
        return vitals != null && vitals.unfit;
    }

    boolean leads() {
        return details != null && details.leads;
    }
}
