package dev.tollgate.spark.iceberg;

import static java.util.Objects.requireNonNullElse;

import dev.tollgate.spark.PlacementException;
import dev.tollgate.spark.plan.Scala;
import dev.tollgate.spark.plan.TableSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ScanTaskGroup;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.types.TypeUtil;
import org.apache.spark.paths.SparkPath;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.connector.read.Scan;
import org.apache.spark.sql.execution.datasources.FilePartition;
import org.apache.spark.sql.execution.datasources.FileStatusWithMetadata;
import org.apache.spark.sql.execution.datasources.PartitionDirectory;
import org.apache.spark.sql.execution.datasources.PartitionedFile;
import org.apache.spark.sql.types.StructType;
import org.jspecify.annotations.Nullable;
import scala.collection.immutable.Seq;

/** The files that one scan reads of an Iceberg snapshot. */
final class SnapshotFiles implements TableSource {
    /** Spark takes a file's metadata along to each task that reads a part of it. */
    private static final String TASK = "iceberg.task";

    private final Scan scan;
    private final IcebergTable table;
    private final @Nullable Snapshot snapshot;
    private final Schema columns;
    private final List<ScanTaskGroup<FileScanTask>> groups;
    private final List<FileStatusWithMetadata> files;

    /** By location. One can apply to every data file. */
    private final Map<String, FileStatus> deleteFiles = new ConcurrentHashMap<>();

    SnapshotFiles(
            Scan scan,
            IcebergTable table,
            @Nullable Snapshot snapshot,
            Schema columns,
            List<ScanTaskGroup<FileScanTask>> groups) {
        this.scan = scan;
        this.table = table;
        this.snapshot = snapshot;
        this.columns = columns;
        this.groups = groups;
        // The splits of a file share its entry. A file that was added twice has two, and is read twice.
        Set<ContentFile<?>> seen = Collections.newSetFromMap(new IdentityHashMap<>());
        files = groups.stream()
                .flatMap(group -> group.tasks().stream())
                .filter(task -> seen.add(task.file()))
                .map(task -> new FileStatusWithMetadata(status(task.file()), metadata(task)))
                .toList();
    }

    /** It names the file, its delete files and its filter. Its own range is that of any one split. */
    static FileScanTask taskOf(PartitionedFile split) {
        return (FileScanTask) split.otherConstantMetadataColumnValues().apply(TASK);
    }

    @Override
    public List<FilePartition> plainPartitions() {
        List<FilePartition> partitions = new ArrayList<>();
        groups.forEach(group -> partitions.add(new FilePartition(
                partitions.size(), group.tasks().stream().map(this::split).toArray(PartitionedFile[]::new))));
        return partitions;
    }

    @Override
    public List<FileStatus> deleteFiles(FileStatusWithMetadata file) {
        return ((FileScanTask) file.metadata().apply(TASK))
                .deletes().stream()
                        .map(own -> deleteFiles.computeIfAbsent(own.location(), location -> status(own)))
                        .toList();
    }

    @Override
    public double columnShare() {
        List<ManifestFile> manifests = snapshot == null ? List.of() : snapshot.dataManifests(table.io);
        Map<Integer, Double> shares = manifests.stream()
                .max(Comparator.comparingLong(SnapshotFiles::rows))
                .map(manifest -> Manifests.columnShares(manifest, table))
                .orElse(Map.of());
        return shares.isEmpty()
                ? 1
                : TypeUtil.getProjectedIds(columns).stream()
                        .mapToDouble(id -> shares.getOrDefault(id, 0.0))
                        .sum();
    }

    @Override
    public Seq<Path> rootPaths() {
        return Scala.seq(List.of(table.path(table.metadata.location())));
    }

    @Override
    public Seq<PartitionDirectory> listFiles(Seq<Expression> partitionFilters, Seq<Expression> dataFilters) {
        return Scala.seq(List.of(new PartitionDirectory(InternalRow.empty(), Scala.seq(files))));
    }

    @Override
    public String[] inputFiles() {
        return files.stream().map(file -> file.getPath().toString()).toArray(String[]::new);
    }

    @Override
    public void refresh() {}

    @Override
    public long sizeInBytes() {
        return files.stream().mapToLong(FileStatusWithMetadata::getLen).sum();
    }

    @Override
    public StructType partitionSchema() {
        return new StructType();
    }

    /** Equal exchanges share their rows. Iceberg compares only the text of two scans' filters, so the files are compared too. */
    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof SnapshotFiles that
                && scan.equals(that.scan)
                && Set.copyOf(List.of(inputFiles())).equals(Set.copyOf(List.of(that.inputFiles())));
    }

    @Override
    public int hashCode() {
        return scan.hashCode();
    }

    private PartitionedFile split(FileScanTask task) {
        FileStatus file = status(task.file());
        return new PartitionedFile(
                InternalRow.empty(),
                SparkPath.fromPath(file.getPath()),
                task.start(),
                task.length(),
                new String[0],
                0,
                file.getLen(),
                metadata(task));
    }

    private FileStatus status(ContentFile<?> file) {
        if (file.keyMetadata() != null) {
            throw new PlacementException("Tollgate cannot read " + file.location() + ", which Iceberg has encrypted.");
        }
        return new FileStatus(file.fileSizeInBytes(), false, 1, 0, 0, table.path(file.location()));
    }

    private static scala.collection.immutable.Map<String, Object> metadata(FileScanTask task) {
        return new scala.collection.immutable.Map.Map1<>(TASK, task);
    }

    private static long rows(ManifestFile manifest) {
        return requireNonNullElse(manifest.addedRowsCount(), 0L) + requireNonNullElse(manifest.existingRowsCount(), 0L);
    }
}
