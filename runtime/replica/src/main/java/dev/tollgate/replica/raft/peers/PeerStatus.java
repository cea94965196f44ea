package dev.tollgate.replica.raft.peers;

import static java.util.Objects.requireNonNull;

import dev.tollgate.replica.store.Lineup;
import dev.tollgate.replica.store.Position;
import dev.tollgate.replica.store.Starts;
import dev.tollgate.replica.store.Starts.Start;
import dev.tollgate.replica.store.StoredLineup;
import dev.tollgate.replica.store.Terms;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What one replica tells another that polls it.
 *
 * @param incarnation drawn at each start of the process
 * @param last the end of its log, which is synced that far
 * @param current whether it has caught up, is fit to lead, reaches a majority, knows a leader and has applied nearly all
 *     that is committed
 */
public record PeerStatus(long incarnation, long term, Position last, boolean current, Details details) {
    /**
     * These travel by their names. Only a release before 0.5.0 leaves out the roster, the founding, the terms or the ledger,
     * and its answer counts as a fault.
     *
     * @param voters by its log, with both the old and the new ones while they change
     * @param listed how many replicas its configuration file lists
     * @param starts its stored {@link Roster}
     * @param joined those of the roster's starts that were about to take part.
     * @param founding the digest of what its log starts from.
     * @param origin what tells its cell from one that was founded alike, or zero
     * @param terms the latest terms of its records
     * @param tailTerms the first entry of each term beyond what it knows to be committed, or null if it does not say
     * @param brisk its disk and processor have kept {@code Pace}.
     * @param resting it is ailing, or was too slow as the leader, and does not want the lead back yet
     * @param vitals null from release 0.5.0 or earlier
     * @param lineup null in a cell that has never had standbys
     * @param graceLeftMs how much longer the cell may go on without its archive. Null from release 0.5.0.
     * @param behind its ledger has much of its log left to apply. Null from release 0.6.0 or earlier.
     */
    public record Details(
            boolean leads,
            List<String> voters,
            boolean votersAreChanging,
            int listed,
            Readiness readiness,
            Contact contact,
            Callback callback,
            @Nullable Map<String, Start> starts,
            @Nullable Map<String, Start> joined,
            @Nullable String founding,
            long origin,
            @Nullable Terms terms,
            @Nullable List<Position> tailTerms,
            @Nullable LedgerReport ledger,
            boolean brisk,
            boolean resting,
            @Nullable Vitals vitals,
            @Nullable StoredLineup lineup,
            @Nullable Long graceLeftMs,
            @Nullable Boolean behind) {}

    /**
     * How far the restart rule lets it take part.
     *
     * @param votesFor the shortest log that it would vote for, or null if it does not vote yet
     * @param restored its folder has no seal: it is new, a copy or damaged, and has not caught up since
     * @param acceptsLoss the operator has overridden the rule there, and the cell has had no leader since
     * @param goesOnWith while it accepts a loss, the incarnation of each other replica that answered at the override
     * @param torn its seal holds, but it found a bad last record after a power loss, and has not caught up since
     */
    public record Readiness(
            @Nullable Position votesFor,
            boolean mayStand,
            boolean restored,
            boolean acceptsLoss,
            @Nullable Map<String, Long> goesOnWith,
            boolean torn) {}

    /**
     * Its contact with a leader.
     *
     * @param leaderGone it has had no leader yet, or has found that the last one no longer runs or leads
     */
    public record Contact(long silenceMs, boolean leaderGone) {}

    /**
     * What it found when it dialled the asker's name.
     *
     * @param fault why the dial failed
     */
    public record Callback(Reached reached, @Nullable String fault) {}

    /** Which process answered a callback. */
    public enum Reached {
        NOT_YET,
        THE_ASKER,
        ANOTHER_PROCESS,
        NOBODY;

        public boolean isNoOther() {
            return this == THE_ASKER || this == NOBODY;
        }
    }

    public boolean leads() {
        return details.leads;
    }

    public Starts roster() {
        return new Starts(requireNonNull(details.starts), details.joined, null, false);
    }

    public @Nullable Lineup lineup() {
        return details.lineup == null ? null : details.lineup.lineup();
    }

    /** Whether it may be made a voter. */
    public boolean neverVoted() {
        return details.lineup != null && details.lineup.neverVoted();
    }

    public int voterCount() {
        return details.voters.size();
    }

    /** The release before this one does not call an empty folder restored. */
    public boolean isSealed() {
        return term > 0 && !details.readiness.restored;
    }

    /** Whether it has yet to find its floor. */
    public boolean isStarting() {
        return details.readiness.votesFor == null;
    }
}
