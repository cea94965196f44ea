package dev.tollgate.replica.raft.machine;

import dev.tollgate.ledger.Ledger;
import dev.tollgate.replica.raft.peers.LedgerReport.Mark;
import dev.tollgate.replica.store.Position;
import org.jspecify.annotations.Nullable;

/** One ledger's digests after its latest entries. Replicas are seldom at the same entry when they compare them. */
public final class DigestTrail {
    private static final int ENTRIES = 8192;

    private final @Nullable Mark[] marks = new Mark[ENTRIES];
    private Mark latest;
    private long agreedSeq;

    DigestTrail(Position position, Ledger ledger) {
        latest = keep(position, ledger);
    }

    synchronized void add(Position position, Ledger ledger) {
        latest = keep(position, ledger);
    }

    public synchronized Mark latest() {
        return latest;
    }

    /** Null if that entry is not applied yet, or was too long ago. */
    public synchronized @Nullable Mark at(Position position) {
        Mark mark = marks[Math.floorMod(position.index(), ENTRIES)];
        return mark != null && mark.position().equals(position) ? mark : null;
    }

    /**
     * The last event up to which this ledger's history is known to be the cell's. Only those may go into the archive, or be
     * left to it: a ledger that has parted would otherwise replace right answers for good, or lose the only copy of its own.
     */
    public synchronized long agreedSeq() {
        return agreedSeq;
    }

    public synchronized void agreeUpTo(long seq) {
        agreedSeq = Math.max(agreedSeq, seq);
    }

    /** A digest does not tell where a difference begins. */
    public synchronized void doubt() {
        agreedSeq = 0;
    }

    private Mark keep(Position position, Ledger ledger) {
        Mark mark = new Mark(
                position,
                ledger.digest(),
                ledger.tally().admitted(),
                ledger.undigestedEvents(),
                ledger.tally().events());
        marks[Math.floorMod(position.index(), ENTRIES)] = mark;
        return mark;
    }
}
