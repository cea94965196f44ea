package dev.tollgate.replica.raft.recovery;

import dev.tollgate.replica.raft.ratis.Epochs;
import dev.tollgate.replica.raft.ratis.LocalLog;
import dev.tollgate.replica.store.Position;
import dev.tollgate.replica.store.Terms;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Holds this replica's log against what other nodes have seen its cell commit. If every replica's disk has gone back in
 * time, only they can tell. A committed entry is in every later leader's log, so a sound cell is never held up by this.
 */
public final class Witnesses {
    private record Sighting(String node, Position position, long stamp) {}

    private final LocalLog log;
    private final Supplier<Terms> terms;
    private volatile Hearing hearing = Hearing.NOT_YET;

    /** The furthest one that this replica has not applied. */
    private volatile @Nullable Sighting open;

    private volatile boolean contradicted;

    public Witnesses(LocalLog log, Supplier<Terms> terms) {
        this.terms = terms;
        this.log = log;
    }

    public void advance(Hearing reached) {
        hearing = reached.compareTo(hearing) > 0 ? reached : hearing;
    }

    /** Goes on from what was heard before this replica set its records aside. */
    public void takeOver(Witnesses before) {
        advance(before.hearing);
        Sighting sighting = before.open;
        if (sighting != null) {
            consider(sighting);
        }
    }

    Hearing hearing() {
        return hearing;
    }

    public void heard(String node, Position seen, long stamp) {
        Position applied = log.applied();
        if (seen.term() != applied.term()
                || seen.index() > applied.index()
                || terms.get().contradict(seen, stamp)) {
            consider(new Sighting(node, seen, stamp));
        }
    }

    private synchronized void consider(Sighting sighting) {
        review();
        Sighting before = open;
        if (contradicted || givenUp(sighting.position)) {
            return;
        }
        boolean reached = log.applied().reaches(sighting.position);
        if (contradicts(sighting)) {
            open = sighting;
            contradicted = true;
        } else if (!reached && (before == null || sighting.position.reaches(before.position))) {
            open = sighting;
        }
    }

    /** Whether all that the others have seen is applied here, as it always is at a rightful leader. */
    public boolean satisfied() {
        return open == null || review() == null;
    }

    /** Whether the cell has committed something else in place of what a node has seen. */
    public boolean contradicted() {
        return !satisfied() && contradicted;
    }

    /** What a leader's log must reach. */
    public Position ahead() {
        Sighting sighting = review();
        return sighting == null ? Position.NONE : sighting.position;
    }

    /** Why the log is in doubt, or null. It may merely lag behind a leader's. */
    public @Nullable String objection() {
        Sighting sighting = review();
        return sighting == null || (!contradicted && log.last().reaches(sighting.position))
                ? null
                : sighting.node + " has seen the cell commit entry " + sighting.position.index() + " of term "
                        + sighting.position.term() + ", which this log lacks. If no replica has it, the cell has gone"
                        + " back in time";
    }

    /** The term in which the cell goes on once the operator has accepted a loss. */
    long termAfterLoss(long highestTerm) {
        return Epochs.termAfterOverride(Math.max(highestTerm, ahead().term()));
    }

    private synchronized @Nullable Sighting review() {
        Sighting sighting = open;
        if (sighting != null) {
            boolean givenUp = givenUp(sighting.position);
            // First, so that whatever has reached the entry is also held against it.
            boolean reached = log.applied().reaches(sighting.position);
            contradicted = !givenUp && (contradicted || contradicts(sighting));
            if (givenUp || (!contradicted && reached)) {
                open = null;
            }
        }
        return open;
    }

    private boolean givenUp(Position seen) {
        return overriddenBetween(seen.term(), log.term());
    }

    public static boolean overriddenBetween(long term, long laterTerm) {
        return Epochs.overridesBefore(term) < Epochs.overridesBefore(laterTerm);
    }

    /** The log still counts for terms from before the replica kept {@link Terms}. */
    private boolean contradicts(Sighting sighting) {
        Position seen = sighting.position;
        Position applied = log.applied();
        if (terms.get().contradict(seen, sighting.stamp)) {
            return true;
        }
        if (seen.index() > applied.index()) {
            return applied.term() > seen.term();
        }
        Position logged = log.at(seen.index());
        return seen.term() > applied.term() || (logged != null && !logged.equals(seen));
    }
}
