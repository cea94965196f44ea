package dev.tollgate.replica.raft.ratis;

import dev.tollgate.replica.store.Position;
import dev.tollgate.replica.store.Segment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.util.SizeInBytes;

/**
 * A torn log, or a crash while a checkpoint is installed, can leave a log that does not lead to the checkpoint. If it ends
 * too soon, Ratis refuses every entry because of the gap. If it is a deposed leader's, Ratis takes its voters for true.
 */
public final class StaleLog {
    private StaleLog() {}

    public static void dropUnlessItLeadsTo(Position checkpoint, RaftStorage storage) throws IOException {
        List<Segment> segments =
                Segment.in(storage.getStorageDir().getCurrentDir().toPath());
        Segment around = segments.stream()
                .filter(segment -> segment.first() <= checkpoint.index())
                .reduce((earlier, later) -> later)
                .orElse(null);
        if (around != null && !holds(around.file(), checkpoint, storage)) {
            // From the end, so that a crash here leaves the same case.
            for (int last = segments.size() - 1; last >= 0; last--) {
                Files.deleteIfExists(segments.get(last).file());
            }
        }
    }

    private static boolean holds(Path file, Position position, RaftStorage storage) throws IOException {
        // Null for an empty file, which it deletes.
        LogSegmentPath segment = LogSegmentPath.matchLogSegment(file);
        if (segment == null) {
            return false;
        }
        AtomicBoolean found = new AtomicBoolean();
        LogSegment.readSegmentFile(
                segment.getPath().toFile(),
                segment.getStartEnd(),
                SizeInBytes.valueOf(RatisSettings.MAX_ENTRY_BYTES),
                storage.getLogCorruptionPolicy(),
                null,
                entry -> found.compareAndSet(false, position.equals(new Position(entry.getTerm(), entry.getIndex()))));
        return found.get();
    }
}
