package dev.tollgate.replica.store;

/**
 * How large a replica's history in segments is. All is zero below feature level 5.
 *
 * @param unmigratedEvents those that are still only in the tables of an earlier release
 * @param archivedIds those of which it keeps only a hash
 */
public record HistorySize(
        int sealedSegments,
        long segmentBytes,
        int indexRuns,
        long indexBytes,
        long unmigratedEvents,
        long archivedIds,
        long archivedIndexBytes) {
    public static final HistorySize NONE = new HistorySize(0, 0, 0, 0, 0, 0, 0);
}
