package dev.tollgate.ledger;

import java.util.Map;
import java.util.TreeMap;

/**
 * How far a cell's log has come, and how far it has seen the others come. A stored format.
 *
 * @param seen by cell
 * @param wentBack another cell has seen this log further along, so it lacks what was once committed
 */
public record Progress(Lineage lineage, Map<Integer, Lineage.Mark> seen, boolean wentBack) {
    static Progress from(long epoch, long batch) {
        return new Progress(Lineage.from(epoch, batch), Map.of(), false);
    }

    Progress after(Batch batch) {
        return new Progress(lineage.after(batch), seen, wentBack);
    }

    Progress having(Map<Integer, Lineage.Mark> marks) {
        Map<Integer, Lineage.Mark> all = new TreeMap<>(seen);
        all.putAll(marks);
        return new Progress(lineage, all, wentBack);
    }

    Progress foundBehind() {
        return new Progress(lineage, seen, true);
    }
}
