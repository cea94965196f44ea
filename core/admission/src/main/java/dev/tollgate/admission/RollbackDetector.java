package dev.tollgate.admission;

import dev.tollgate.ledger.Entry;
import dev.tollgate.ledger.Lineage;
import dev.tollgate.model.FeatureLevel;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Cells remember how far each other's logs have come. One whose replicas were all put back to older data cannot tell by
 * itself, so it learns that here, and stops.
 */
final class RollbackDetector {
    private static final long LOG_PERIOD = 2 * Timeline.SECOND;

    /** Long enough for the others to dial this leader. A cell that is cut off must still start. */
    private static final long LONGEST_WAIT = 3 * Timeline.SECOND;

    private final LeaderContext term;
    private final ResourceStates stocks;
    private final BitSet unheard = new BitSet();
    private final Map<Integer, Lineage.Mark> latest;
    private final Map<Integer, Long> events = new TreeMap<>();
    private final Map<Integer, Lineage.Mark> unlogged = new TreeMap<>();
    private long loggedAt = Timeline.LONG_AGO;
    private long awaitedUntil = Timeline.LONG_AGO;
    private boolean wentBack;

    RollbackDetector(LeaderContext term) {
        this.term = term;
        stocks = term.stocks();
        latest = new TreeMap<>(stocks.books().progress().seen());
        wentBack = stocks.books().progress().wentBack();
    }

    /** For a cell whose replicas have all just started. Its old data may know of fewer cells than there are. */
    void await(int cells) {
        unheard.set(0, Math.max(cells, stocks.estate().cellCount()));
        unheard.clear(stocks.cell());
        if (stocks.estate().hasLevel(FeatureLevel.ONE)) {
            awaitedUntil = term.time().now() + LONGEST_WAIT;
        }
    }

    boolean awaited() {
        return term.time().now() < awaitedUntil
                && unheard.stream()
                        .anyMatch(cell -> cell >= stocks.estate().cellCount()
                                || !stocks.books().fenced(cell));
    }

    boolean wentBack() {
        return wentBack;
    }

    Lineage.@Nullable Mark markOf(int cell) {
        return latest.get(cell);
    }

    /** False if the sender's log lacks what it was once seen to have, as a deposed leader's does too. */
    boolean hear(int cell, Message.@Nullable Status status) {
        unheard.clear(cell);
        if (status == null) {
            return true;
        }
        if (!wentBack
                && status.seen() != null
                && !stocks.books().progress().lineage().covers(status.seen())) {
            wentBack = true;
            if (stocks.estate().hasLevel(FeatureLevel.ONE)) {
                term.proposals().add(new Entry.WentBack(), outcome -> {});
            }
        }
        if (cell >= stocks.estate().cellCount()) {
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
        if (!unlogged.isEmpty()
                && (atOnce || term.time().now() - loggedAt >= LOG_PERIOD)
                && stocks.estate().hasLevel(FeatureLevel.ONE)) {
            loggedAt = term.time().now();
            term.proposals().add(new Entry.Seen(new TreeMap<>(unlogged)), outcome -> {});
            unlogged.clear();
        }
    }
}
