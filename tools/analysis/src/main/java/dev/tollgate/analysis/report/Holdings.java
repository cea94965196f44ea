package dev.tollgate.analysis.report;

import dev.tollgate.model.Placement;
import dev.tollgate.model.TraceLine;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** A replay's running queries, which a replacement may end early. Times never go back. */
final class Holdings {
    record Holding(TraceLine line, Placement placement, double untilS) {}

    private final Map<String, Holding> byId = new HashMap<>();
    private final PriorityQueue<Holding> byEnd = new PriorityQueue<>(Comparator.comparingDouble(Holding::untilS));

    /** Returns the one that it replaces, if any. */
    @Nullable
    Holding admit(TraceLine line, Placement placement, double atS) {
        while (!byEnd.isEmpty() && byEnd.element().untilS() <= atS) {
            byId.remove(byEnd.remove().line().query().id());
        }
        Holding holding = new Holding(line, placement, atS + line.runsS());
        byId.put(line.query().id(), holding);
        byEnd.add(holding);
        return line.query().replaces() == null ? null : byId.remove(line.query().replaces());
    }
}
