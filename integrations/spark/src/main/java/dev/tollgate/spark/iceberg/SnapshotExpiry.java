package dev.tollgate.spark.iceberg;

import dev.tollgate.spark.PlacementException;
import java.io.IOException;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.lang3.function.Failable;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.ExpireSnapshots;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.PartitionStatisticsFile;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.StatisticsFile;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.util.Tasks;
import org.apache.iceberg.util.ThreadPools;
import org.apache.spark.sql.catalyst.util.ArrayData;
import org.apache.spark.sql.connector.read.Scan;

/** {@code expire_snapshots}, on the driver. It opens only manifests, and no row passes it when it deletes a file. */
final class SnapshotExpiry {
    /** In the order of the result's columns. */
    private enum Kind {
        DATA_FILES,
        POSITION_DELETE_FILES,
        EQUALITY_DELETE_FILES,
        MANIFEST_FILES,
        MANIFEST_LISTS,
        STATISTICS_FILES;

        static Kind of(ContentFile<?> file) {
            return switch (file.content()) {
                case DATA -> DATA_FILES;
                case POSITION_DELETES -> POSITION_DELETE_FILES;
                case EQUALITY_DELETES -> EQUALITY_DELETE_FILES;
            };
        }

        String column() {
            return "deleted_" + name().toLowerCase(Locale.ROOT) + "_count BIGINT";
        }
    }

    private SnapshotExpiry() {}

    static Iterator<Scan> run(ProcedureCall call) {
        ExpireSnapshots expiry = asked(call);
        IcebergTable before = call.kept();
        before.checkExpiry();
        Set<Long> expiring = idsOf(expiry.apply());
        List<Snapshot> staying = before.metadata.snapshots().stream()
                .filter(snapshot -> !expiring.contains(snapshot.snapshotId()))
                .toList();
        before.checkDeleting(unneeded(before, staying, before).keySet());

        expiry.commit();
        // Another program may have tagged a snapshot meanwhile, or added one.
        call.table.table().refresh();
        IcebergTable after = call.kept();
        try {
            after.checkExpiry();
            Map<String, Kind> files = unneeded(before, after.metadata.snapshots(), after);
            after.checkDeleting(files.keySet());
            Tasks.foreach(files.keySet())
                    .executeWith(ThreadPools.getDeleteWorkerPool())
                    .throwFailureWhenFinished()
                    .run(file -> Failable.run(() -> delete(after.path(file), after)));
            return ProcedureCall.result(
                    Stream.of(Kind.values()).map(Kind::column).collect(Collectors.joining(",")),
                    Stream.of(Kind.values())
                            .map(kind -> (long) Collections.frequency(files.values(), kind))
                            .toArray());
        } catch (RuntimeException fault) {
            throw new PlacementException(
                    "The snapshots have expired, but some of their files are left. " + fault.getMessage()
                            + " Iceberg's remove_orphan_files deletes them. " + CheckedCatalog.RUN_IT_PLAIN,
                    fault);
        }
    }

    /** Iceberg's FileIO would not tell of a file that it may not delete. */
    private static void delete(Path file, IcebergTable table) throws IOException {
        FileSystem store = file.getFileSystem(table.io.conf());
        if (!store.delete(file, false) && store.exists(file)) {
            throw new IOException("The driver may not delete " + file + ".");
        }
    }

    /** Iceberg's own cleaning would keep a file until the snapshot that dropped it expires too. Its procedure does not. */
    private static ExpireSnapshots asked(ProcedureCall call) {
        int deletes = call.argument("max_concurrent_deletes", Integer.class).orElse(1);
        if (deletes <= 0) {
            throw new IllegalArgumentException("max_concurrent_deletes should have value > 0, value: " + deletes);
        }
        ExpireSnapshots expiry = call.table.table().expireSnapshots().cleanExpiredFiles(false);
        call.argument("older_than", Long.class)
                .ifPresent(micros -> expiry.expireOlderThan(Math.floorDiv(micros, 1000)));
        call.argument("retain_last", Integer.class).ifPresent(expiry::retainLast);
        call.argument("clean_expired_metadata", Boolean.class).ifPresent(expiry::cleanExpiredMetadata);
        call.argument("snapshot_ids", ArrayData.class)
                .ifPresent(ids -> Arrays.stream(ids.toLongArray()).forEach(expiry::expireSnapshotId));
        return expiry;
    }

    /** By location, the files of the earlier table that none of those snapshots of the later one needs. */
    private static Map<String, Kind> unneeded(IcebergTable earlier, List<Snapshot> staying, IcebergTable later) {
        Set<Long> stayingIds = idsOf(staying);
        List<Snapshot> expired = earlier.metadata.snapshots().stream()
                .filter(snapshot -> !stayingIds.contains(snapshot.snapshotId()))
                .toList();
        Map<String, Kind> files = new HashMap<>();
        forEachFile(earlier, expired, files::put);
        if (!expired.isEmpty()) {
            forEachFile(later, staying, (location, kind) -> files.remove(location));
        }
        return files;
    }

    private static void forEachFile(IcebergTable table, List<Snapshot> snapshots, BiConsumer<String, Kind> action) {
        Set<String> read = new HashSet<>();
        for (Snapshot snapshot : snapshots) {
            Stream.ofNullable(snapshot.manifestListLocation())
                    .forEach(list -> action.accept(list, Kind.MANIFEST_LISTS));
            for (ManifestFile manifest : snapshot.allManifests(table.io)) {
                if (read.add(manifest.path())) {
                    action.accept(manifest.path(), Kind.MANIFEST_FILES);
                    Manifests.read(manifest, table, Stream::toList)
                            .forEach(file -> action.accept(file.location(), Kind.of(file)));
                }
            }
        }
        statistics(table.metadata, idsOf(snapshots)).forEach(file -> action.accept(file, Kind.STATISTICS_FILES));
    }

    private static Stream<String> statistics(TableMetadata table, Set<Long> snapshots) {
        return Stream.concat(
                table.statisticsFiles().stream()
                        .filter(file -> snapshots.contains(file.snapshotId()))
                        .map(StatisticsFile::path),
                table.partitionStatisticsFiles().stream()
                        .filter(file -> snapshots.contains(file.snapshotId()))
                        .map(PartitionStatisticsFile::path));
    }

    private static Set<Long> idsOf(List<Snapshot> snapshots) {
        return snapshots.stream().map(Snapshot::snapshotId).collect(Collectors.toSet());
    }
}
