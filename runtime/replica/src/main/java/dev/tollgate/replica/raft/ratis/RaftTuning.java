package dev.tollgate.replica.raft.ratis;

import dev.tollgate.replica.store.DiskHistory;
import java.time.Duration;

/**
 * Sizes and times that tests change.
 *
 * @param checkpointBytes how much log is applied between checkpoints, and so the most that a restart replays
 * @param checkpointsOfLog the log is kept back to that many checkpoints, for followers that were away
 * @param segmentBytes the log is purged by whole files of this size
 * @param probation how long the preferred replica must keep up before it gets the lead back
 * @param longestElectionTimeout of Ratis's own timer, once the cell has had a leader
 * @param historySegmentBytes a segment of the history is sealed at this size
 */
public record RaftTuning(
        long checkpointBytes,
        int checkpointsOfLog,
        Duration probation,
        long segmentBytes,
        Duration longestElectionTimeout,
        long historySegmentBytes) {
    /**
     * The property lets a fault test of whole processes seal and archive many segments in a minute. Leave it unset
     * anywhere else, since small segments only make more files and uploads. See journal/switches.md.
     */
    public static final RaftTuning DEFAULT = new RaftTuning(32 << 20, 6, Duration.ofSeconds(15), 16 << 20)
            .withHistorySegmentBytes(Long.getLong("tollgate.segmentBytes", DiskHistory.SEGMENT_BYTES));

    public RaftTuning(long checkpointBytes, int checkpointsOfLog, Duration probation, long segmentBytes) {
        this(
                checkpointBytes,
                checkpointsOfLog,
                probation,
                segmentBytes,
                Duration.ofMillis(RatisSettings.ELECTION_MAX_MS));
    }

    public RaftTuning(
            long checkpointBytes,
            int checkpointsOfLog,
            Duration probation,
            long segmentBytes,
            Duration longestElectionTimeout) {
        this(
                checkpointBytes,
                checkpointsOfLog,
                probation,
                segmentBytes,
                longestElectionTimeout,
                DiskHistory.SEGMENT_BYTES);
    }

    public RaftTuning withHistorySegmentBytes(long bytes) {
        return new RaftTuning(
                checkpointBytes, checkpointsOfLog, probation, segmentBytes, longestElectionTimeout, bytes);
    }
}
