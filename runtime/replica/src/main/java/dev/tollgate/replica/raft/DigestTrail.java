package dev.tollgate.replica.raft;

import dev.tollgate.ledger.Ledger;
import dev.tollgate.replica.store.Position;
import org.jspecify.annotations.Nullable;

/** One ledger's digests after its latest entries. Replicas are seldom at the same entry when they compare them. */
final class DigestTrail {
    private static final int ENTRIES = 8192;

    /**
     * A ledger just after that entry. Its fields travel by their names.
     *
     * @param undigested how many events from before the upgrade the digest has yet to cover
     */
    record Mark(Position position, long digest, long admitted, long undigested) {}

    private final @Nullable Mark[] marks = new Mark[ENTRIES];
    private Mark latest;

    DigestTrail(Position position, Ledger ledger) {
        latest = keep(position, ledger);
    }

    synchronized void add(Position position, Ledger ledger) {
        latest = keep(position, ledger);
    }

    synchronized Mark latest() {
        return latest;
    }

    /** Null if that entry is not applied yet, or was too long ago. */
    synchronized @Nullable Mark at(Position position) {
        Mark mark = marks[Math.floorMod(position.index(), ENTRIES)];
        return mark != null && mark.position.equals(position) ? mark : null;
    }

    private Mark keep(Position position, Ledger ledger) {
        Mark mark = new Mark(position, ledger.digest(), ledger.tally().admitted(), ledger.undigestedEvents());
        marks[Math.floorMod(position.index(), ENTRIES)] = mark;
        return mark;
    }
}
