package dev.tollgate.ledger;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * How far a cell's log has come, and how far it has seen the others come. A stored format.
 *
 * @param seen by cell
 * @param wentBack another cell has seen this log further along, so it lacks what was once committed
 * @param stop set with {@code wentBack}, except in a checkpoint of release 0.3.0 or earlier
 * @param undigestedEvents how many of the first events the digest of the history has yet to cover, once there is one
 * @param archived null until a leader has begun an archive
 */
public record LogProgress(
        Lineage lineage,
        Map<Integer, Lineage.Mark> seen,
        boolean wentBack,
        @Nullable Stop stop,
        long undigestedEvents,
        @Nullable ArchiveMark archived) {
    /**
     * How things stood when the cell stopped, so that the check can be made again after any number of elections.
     *
     * @param fencedCells those that cannot have caused it, since they were not heard any more
     * @param certain see {@link Entry.WentBack}
     */
    public record Stop(Lineage lineage, List<Integer> fencedCells, boolean certain) {}

    static LogProgress from(long epoch, long batch) {
        return new LogProgress(Lineage.from(epoch, batch), Map.of(), false, null, 0, null);
    }

    /** Whether it has stopped on gossip that may have been meant for another cell. */
    public boolean mayResume() {
        return wentBack && (stop == null || !stop.certain);
    }

    /** Whether the mark is of this log. One that is too old to check passes only if it would have passed at the stop. */
    public boolean accountsFor(Lineage.Mark mark) {
        return lineage.contains(mark) || (stop != null && stop.lineage.covers(mark));
    }

    /** Whether that cell may be the one whose gossip stopped this one. */
    public boolean mayHaveBeenStoppedBy(int cell) {
        return stop == null || !stop.fencedCells.contains(cell);
    }

    LogProgress after(Batch batch) {
        return new LogProgress(lineage.after(batch), seen, wentBack, stop, undigestedEvents, archived);
    }

    LogProgress having(Map<Integer, Lineage.Mark> marks) {
        Map<Integer, Lineage.Mark> all = new TreeMap<>(seen);
        all.putAll(marks);
        return new LogProgress(lineage, all, wentBack, stop, undigestedEvents, archived);
    }

    /** A repeat keeps the first stop, since a later lineage would let the mark that caused it pass as too old. */
    LogProgress foundBehind(List<Integer> fencedCells, boolean certain) {
        return wentBack && !certain
                ? this
                : new LogProgress(
                        lineage, seen, true, new Stop(lineage, fencedCells, certain), undigestedEvents, archived);
    }

    LogProgress leavingUndigested(long events) {
        return events == undigestedEvents ? this : new LogProgress(lineage, seen, wentBack, stop, events, archived);
    }

    /** The last event that replicas need not keep, or zero. */
    public long archivedSeq() {
        return archived == null ? 0 : archived.lastSeq();
    }

    LogProgress archivedUpTo(ArchiveMark mark) {
        return archived == null || mark.lastSeq() > archivedSeq()
                ? new LogProgress(lineage, seen, wentBack, stop, undigestedEvents, mark)
                : this;
    }

    LogProgress resumed() {
        return mayResume() ? new LogProgress(lineage, seen, false, null, undigestedEvents, archived) : this;
    }
}
