package dev.tollgate.ledger;

import dev.tollgate.model.FeatureLevel;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a leader appends to the log. A batch counts only as the next of its epoch, so nothing is applied out of the
 * order in which it was planned.
 *
 * @param epoch names one spell of leadership, and is higher than that of every earlier one
 * @param seq 0 opens the epoch
 * @param timeMs the date, which labels events and puts bills into their days
 * @param leadersLevel in an opening, the highest feature level that its leader can run. Releases up to 0.5.0 wrote none, so
 *     the first marks the end of an {@link OldLog}. That is before level 5, whose packed form leaves it out.
 */
public record Batch(
        long epoch,
        long seq,
        long timeMs,
        List<Entry> entries,
        @Nullable Integer leadersLevel) {
    public Batch(long epoch, long seq, long timeMs, List<Entry> entries) {
        this(epoch, seq, timeMs, entries, null);
    }

    /** A new leader commits this first, and starts from the books that applying it gives. */
    public static Batch opening(long epoch, long timeMs) {
        return new Batch(epoch, 0, timeMs, List.of(), FeatureLevel.LATEST);
    }
}
