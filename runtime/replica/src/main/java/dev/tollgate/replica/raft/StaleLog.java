package dev.tollgate.replica.raft;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.util.SizeInBytes;

/**
 * A torn log, or a crash while a checkpoint is installed, can leave an open segment that ends before the checkpoint.
 * Ratis means to drop it, but purges only closed segments, and then refuses every entry because of the gap.
 */
final class StaleLog {
    private StaleLog() {}

    static void dropIfBefore(long checkpointIndex, RaftStorage storage) throws IOException {
        List<LogSegmentPath> segments = LogSegmentPath.getLogSegmentPaths(storage);
        if (segments.isEmpty()) {
            return;
        }
        LogSegmentPath last = segments.get(segments.size() - 1);
        AtomicLong end = new AtomicLong(RaftLog.INVALID_LOG_INDEX);
        int entries = LogSegment.readSegmentFile(
                last.getPath().toFile(),
                last.getStartEnd(),
                SizeInBytes.valueOf(RatisSettings.MAX_ENTRY_BYTES),
                storage.getLogCorruptionPolicy(),
                null,
                entry -> end.set(entry.getIndex()));
        // Ratis itself deletes an empty segment, and the one before it is closed.
        if (entries > 0 && end.get() < checkpointIndex) {
            for (LogSegmentPath segment : segments) {
                Files.delete(segment.getPath());
            }
        }
    }
}
