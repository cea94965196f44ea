package dev.tollgate.ledger;

import java.util.Map;
import java.util.TreeMap;

/**
 * How far a cell's log has come, and how far it has seen the others come. A stored format.
 *
 * @param seen by cell
 * @param wentBack another cell has seen this log further along, so it lacks what was once committed
 */
public record LogProgress(Lineage lineage, Map<Integer, Lineage.Mark> seen, boolean wentBack) {
    static LogProgress from(long epoch, long batch) {
        return new LogProgress(Lineage.from(epoch, batch), Map.of(), false);
    }

    LogProgress after(Batch batch) {
        return new LogProgress(lineage.after(batch), seen, wentBack);
    }

    LogProgress having(Map<Integer, Lineage.Mark> marks) {
        Map<Integer, Lineage.Mark> all = new TreeMap<>(seen);
        all.putAll(marks);
        return new LogProgress(lineage, all, wentBack);
    }

    LogProgress foundBehind() {
        return new LogProgress(lineage, seen, true);
    }
}
