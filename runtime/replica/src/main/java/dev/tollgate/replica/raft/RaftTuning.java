package dev.tollgate.replica.raft;

import java.time.Duration;

/**
 * Sizes and times that tests change.
 *
 * @param checkpointBytes how much log is applied between checkpoints
 * @param checkpointsOfLog the log is kept back to that many checkpoints, for followers that were away
 * @param segmentBytes the log is purged by whole files of this size
 * @param probation how long the preferred replica must keep up before it gets the lead back
 * @param longestElectionTimeout of Ratis's own timer, once the cell has had a leader
 * @param checkpointGap at the highest rates, checkpoints wait for up to this long. Each writes every live lease, and a
 *     table of the index that compaction then merges again and again.
 */
public record RaftTuning(
        long checkpointBytes,
        int checkpointsOfLog,
        Duration probation,
        long segmentBytes,
        Duration longestElectionTimeout,
        Duration checkpointGap) {
    public static final RaftTuning DEFAULT = new RaftTuning(
            32 << 20,
            6,
            Duration.ofSeconds(15),
            16 << 20,
            Duration.ofMillis(RatisSettings.ELECTION_MAX_MS),
            Duration.ofSeconds(3));

    public RaftTuning(long checkpointBytes, int checkpointsOfLog, Duration probation, long segmentBytes) {
        this(
                checkpointBytes,
                checkpointsOfLog,
                probation,
                segmentBytes,
                Duration.ofMillis(RatisSettings.ELECTION_MAX_MS),
                Duration.ZERO);
    }
}
