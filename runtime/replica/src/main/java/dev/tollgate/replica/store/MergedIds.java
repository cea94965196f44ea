package dev.tollgate.replica.store;

import java.io.IOException;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;

/** Goes through several runs' keys in order, each once, with all that the runs know of it. It begins before the first. */
final class MergedIds {
    long high;
    long low;
    long state;

    private final Queue<IdRun.Cursor> cursors =
            new PriorityQueue<>((one, other) -> IdKey.compare(one.high, one.low, other.high, other.low));

    MergedIds(List<IdRun> runs) throws IOException {
        for (IdRun run : runs) {
            keepIfMore(run.new Cursor());
        }
    }

    /** False at the end. */
    boolean advance() throws IOException {
        if (cursors.isEmpty()) {
            return false;
        }
        high = cursors.element().high;
        low = cursors.element().low;
        state = IdState.UNKNOWN;
        while (!cursors.isEmpty() && cursors.element().high == high && cursors.element().low == low) {
            state = IdState.combine(state, cursors.element().state);
            keepIfMore(cursors.remove());
        }
        return true;
    }

    private void keepIfMore(IdRun.Cursor cursor) throws IOException {
        if (cursor.advance()) {
            cursors.add(cursor);
        }
    }
}
