package dev.tollgate.ledger;

import java.util.List;
import java.util.stream.Stream;

/**
 * The last few epochs of a cell's log. A mark that another cell took of that log must lie within it. If one does not,
 * the log has been put back or founded anew, however far it has run since.
 *
 * @param earlier where each ended, oldest first
 */
public record Lineage(List<Mark> earlier, Mark latest) {
    private static final int EPOCHS_KEPT = 8;

    /** A checkpoint of the first release does not say when its epoch was opened. */
    private static final long NOT_KNOWN = Long.MIN_VALUE;

    /**
     * A committed batch.
     *
     * @param openedMs tells apart two epochs that got the same number. Its value means nothing.
     */
    public record Mark(long epoch, long openedMs, long batch) {
        private boolean covers(Mark other) {
            return epoch == other.epoch
                    && batch >= other.batch
                    && (openedMs == other.openedMs || openedMs == NOT_KNOWN || other.openedMs == NOT_KNOWN);
        }
    }

    static Lineage from(long epoch, long batch) {
        return new Lineage(List.of(), new Mark(epoch, NOT_KNOWN, batch));
    }

    Lineage after(Batch batch) {
        if (batch.seq() > 0) {
            return new Lineage(earlier, new Mark(latest.epoch, latest.openedMs, batch.seq()));
        }
        List<Mark> ended = Stream.concat(earlier.stream(), Stream.of(latest))
                .skip(Math.max(0, earlier.size() + 1 - EPOCHS_KEPT))
                .toList();
        return new Lineage(ended, new Mark(batch.epoch(), batch.timeMs(), 0));
    }

    /** A mark from before the oldest epoch that is kept passes. */
    public boolean covers(Mark mark) {
        return contains(mark) || mark.epoch < (earlier.isEmpty() ? latest : earlier.get(0)).epoch;
    }

    boolean contains(Mark mark) {
        return latest.covers(mark) || earlier.stream().anyMatch(ended -> ended.covers(mark));
    }
}
