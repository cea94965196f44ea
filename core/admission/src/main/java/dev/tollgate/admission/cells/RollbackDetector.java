package dev.tollgate.admission.cells;

import dev.tollgate.admission.Message;
import dev.tollgate.admission.state.LeaderContext;
import dev.tollgate.admission.state.ResourceStates;
import dev.tollgate.admission.state.Timeline;
import dev.tollgate.ledger.Entry;
import dev.tollgate.ledger.Lineage;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Cells remember how far each other's logs have come. One whose replicas were all put back to older data cannot tell by
 * itself, so it learns that here, and stops.
 */
public final class RollbackDetector {
    private static final long LOG_PERIOD = 2 * Timeline.SECOND;

    /** Long enough for the others to dial this leader. A cell that is cut off must still start. */
    private static final long LONGEST_WAIT = 3 * Timeline.SECOND;

    private final LeaderContext context;
    private final ResourceStates states;
    private final BitSet unheard = new BitSet();
    private final Map<Integer, Lineage.Mark> latest;
    private final Map<Integer, Long> events = new TreeMap<>();
    private final Map<Integer, Lineage.Mark> unlogged = new TreeMap<>();
    private long loggedAt = Timeline.LONG_AGO;
    private long awaitedUntil = Timeline.LONG_AGO;
    private boolean wentBack;

    public RollbackDetector(LeaderContext context) {
        this.context = context;
        states = context.states();
        latest = new TreeMap<>(states.ledger().progress().seen());
        wentBack = states.ledger().progress().wentBack();
    }

    /** For a cell whose replicas have all just started. Its old data may know of fewer cells than there are. */
    public void await(int cells) {
        unheard.set(0, Math.max(cells, states.estate().cellCount()));
        unheard.clear(states.cell());
        awaitedUntil = context.time().now() + LONGEST_WAIT;
    }

    public boolean awaited() {
        return context.time().now() < awaitedUntil
                && unheard.stream()
                        .anyMatch(cell -> cell >= states.estate().cellCount()
                                || !states.ledger().fenced(cell));
    }

    public boolean wentBack() {
        return wentBack;
    }

    Lineage.@Nullable Mark markOf(int cell) {
        return latest.get(cell);
    }

    /** False if the sender's log lacks what it was once seen to have, as a deposed leader's does too. */
    boolean hear(int cell, Message.Status status) {
        unheard.clear(cell);

        if (!wentBack
                && status.seen() != null
                && !states.ledger().progress().lineage().covers(status.seen())) {
            wentBack = true;
            context.proposals().add(new Entry.WentBack(), outcome -> {});
        }
        if (cell >= states.estate().cellCount()) {
            return true;
        }
        Lineage.Mark known = latest.get(cell);
        if (known != null && !status.lineage().covers(known)) {
            return false;
        }
        latest.put(cell, status.lineage().latest());
        // Only events are worth a record, or two idle cells would log each other's records for ever.
        if (status.events() != events.getOrDefault(cell, -1L)) {
            events.put(cell, status.events());
            unlogged.put(cell, status.lineage().latest());
        }
        return true;
    }

    /** The last word of a cell that has fallen silent is logged at once. */
    void log(boolean atOnce) {
        if (!unlogged.isEmpty() && (atOnce || context.time().now() - loggedAt >= LOG_PERIOD)) {
            loggedAt = context.time().now();
            context.proposals().add(new Entry.Seen(new TreeMap<>(unlogged)), outcome -> {});
            unlogged.clear();
        }
    }
}
