package dev.tollgate.server;

import dev.tollgate.replica.archive.ArchiveHealth;
import dev.tollgate.replica.store.HistorySize;
import dev.tollgate.server.http.Metrics;
import java.util.function.Supplier;

/** The metrics of a replica's history. */
final class HistoryGauges {
    private HistoryGauges() {}

    static void addTo(Metrics metrics, Supplier<HistorySize> size) {
        metrics.gauge(
                "history_segments",
                "Sealed segments of the history",
                () -> size.get().sealedSegments());
        metrics.gauge("history_segment_bytes", "The size of the history's segments", () ->
                (double) size.get().segmentBytes());
        metrics.gauge(
                "history_index_runs",
                "The files in which each new ID is sought",
                () -> size.get().indexRuns());
        metrics.gauge("history_index_bytes", "The size of the index of IDs", () ->
                (double) size.get().indexBytes());
        metrics.gauge("history_unmigrated_events", "Events that are only in an earlier release's tables", () ->
                (double) size.get().unmigratedEvents());
        metrics.gauge("history_archived_ids", "IDs of which the replica keeps only a hash", () ->
                (double) size.get().archivedIds());
        metrics.gauge("history_archived_index_bytes", "The size of those hashes", () ->
                (double) size.get().archivedIndexBytes());
    }

    static void addTo(Metrics metrics, ArchiveHealth archive) {
        metrics.gauge(
                "archive_lag_seconds",
                "At a leader, how long ago the archive last had every event",
                () -> archive.lagMs() / 1e3);
        metrics.gauge(
                "archive_behind",
                "1 at a leader whose archive lags by over 10 s, or refuses a segment",
                () -> archive.isBehind() ? 1 : 0);
        metrics.gauge(
                "archive_damaged",
                "1 at a leader that has found an object damaged, missing or foreign",
                () -> archive.isDamaged() ? 1 : 0);
        metrics.gauge(
                "archive_grace_withheld",
                "1 at a replica that has seen the mark of a restore which has not come to its fence",
                () -> archive.isGraceWithheld() ? 1 : 0);
    }
}
