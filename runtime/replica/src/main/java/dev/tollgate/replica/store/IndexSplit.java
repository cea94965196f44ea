package dev.tollgate.replica.store;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The oldest runs of the index, whose events are all archived, taken apart.
 *
 * @param settled the IDs that nothing can change any more
 * @param live the IDs whose leases were held at the last of those events. Applying the log needs these, and their admissions.
 * @param liveSeqs of those admissions
 */
record IndexSplit(List<IdRun> parts, HashRun settled, IdRun live, NavigableSet<Long> liveSeqs) {
    /** {@code firstSeq} follows the last split. Null if it was stopped. */
    static @Nullable IndexSplit of(
            List<IdRun> parts, long firstSeq, Path folder, HistoryOwner owner, BooleanSupplier stopped)
            throws IOException {
        long lastSeq = parts.get(parts.size() - 1).listed().lastSeq();
        long settledIds = 0;
        NavigableSet<Long> liveSeqs = new TreeSet<>();
        for (MergedIds ids = new MergedIds(parts); !stopped.getAsBoolean() && ids.advance(); ) {
            if (IdState.isComplete(ids.state)) {
                settledIds++;
            } else {
                liveSeqs.add(IdState.seq(ids.state));
            }
        }
        try (HashRunWriter settled = new HashRunWriter(folder, owner, firstSeq, lastSeq, settledIds);
                IdRunWriter live = new IdRunWriter(folder, owner, 1, lastSeq, liveSeqs.size())) {
            for (MergedIds ids = new MergedIds(parts); !stopped.getAsBoolean() && ids.advance(); ) {
                if (IdState.isComplete(ids.state)) {
                    settled.add(
                            HashRun.hashOf(ids.high),
                            IdState.seq(ids.state) >> HashRun.ZONE_BITS,
                            IdState.fate(ids.state));
                } else {
                    live.add(ids.high, ids.low, ids.state);
                }
            }
            return stopped.getAsBoolean() ? null : new IndexSplit(parts, settled.finish(), live.finish(), liveSeqs);
        }
    }
}
