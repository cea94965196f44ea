package dev.tollgate.admission.cells;

import dev.tollgate.admission.Message;
import dev.tollgate.admission.state.LeaderContext;
import dev.tollgate.admission.state.ResourceStates;
import dev.tollgate.admission.state.Timeline;
import dev.tollgate.ledger.Entry;
import dev.tollgate.ledger.Lineage;
import dev.tollgate.ledger.LogProgress;
import dev.tollgate.model.Capability;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Cells remember how far each other's logs have come. One whose replicas were all put back to older data cannot tell by
 * itself, so it learns that here, and stops.
 *
 * <p>Up to release 0.3.0, gossip named no recipient, so a cell could be stopped by what was said of another. Such a stop
 * ends once each cell that could have caused it has vouched for this log, in gossip that does name its recipient.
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
    private boolean certain;
    private final BitSet vouching = new BitSet();
    private int mostCellsTold;
    private int uncommitted;

    public RollbackDetector(LeaderContext context) {
        this.context = context;
        states = context.states();
        latest = new TreeMap<>(states.ledger().progress().seen());
        wentBack = states.ledger().progress().wentBack();
        certain = wentBack && !states.ledger().progress().mayResume();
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

    /** Whether it is stopped, but may have been so by gossip that was meant for another cell. */
    public boolean mayResume() {
        return wentBack && !certain;
    }

    Lineage.@Nullable Mark markOf(int cell) {
        return latest.get(cell);
    }

    /** False if the sender's log lacks what it was once seen to have, as a deposed leader's does too. */
    boolean hear(int cell, Message.Status status) {
        unheard.clear(cell);
        checkOwnLog(cell, status);
        if (cell >= states.estate().cellCount()) {
            return true;
        }
        if (hasGoneBack(cell, status)) {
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

    /** Two cells that were both stopped must vouch for each other. Neither's own position is noted, since it is in doubt. */
    void hearStopped(int cell, Message.Status status) {
        checkOwnLog(cell, status);
    }

    private boolean hasGoneBack(int cell, Message.Status status) {
        Lineage.Mark known = latest.get(cell);
        return known != null && !status.lineage().covers(known);
    }

    private void checkOwnLog(int cell, Message.Status status) {
        LogProgress progress = states.ledger().progress();
        Lineage.Mark seen = status.seen();
        Integer cellCount = status.cellCount();
        if (seen != null && !progress.lineage().covers(seen)) {
            stop(cellCount != null);
        } else if (cellCount != null
                && mayResume()
                && (seen == null || progress.accountsFor(seen))
                && !hasGoneBack(cell, status)) {
            vouching.set(cell);
            mostCellsTold = Math.max(mostCellsTold, cellCount);
            wentBack = uncommitted > 0 || !allVouch(progress);
        }
    }

    private void stop(boolean addressed) {
        if (!wentBack || (addressed && !certain)) {
            wentBack = true;
            certain = addressed;
            vouching.clear();
            propose(new Entry.WentBack(addressed));
        }
    }

    /** A log that has gone back may know of fewer cells than there are. */
    private boolean allVouch(LogProgress progress) {
        return IntStream.range(0, Math.max(mostCellsTold, states.estate().cellCount()))
                .filter(cell -> cell != states.cell() && progress.mayHaveBeenStoppedBy(cell))
                .allMatch(vouching::get);
    }

    /** Until the level allows this record, each new leader must hear every cell vouch again. */
    void logResumption() {
        if (!wentBack
                && uncommitted == 0
                && states.ledger().progress().mayResume()
                && states.estate().has(Capability.ADDRESSED_MESSAGES)) {
            propose(new Entry.StopLifted());
        }
    }

    private void propose(Entry entry) {
        uncommitted++;
        context.proposals().add(entry, outcome -> uncommitted--);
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
