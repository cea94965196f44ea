package dev.tollgate.spark.relay;

import dev.tollgate.spark.PlacementException;
import dev.tollgate.spark.plan.Copy;
import dev.tollgate.spark.plan.Folder;
import java.io.IOException;
import java.io.Serializable;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.commons.lang3.function.FailableFunction;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.spark.Partition;
import org.apache.spark.TaskContext;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.execution.FileSourceScanExec;
import org.apache.spark.sql.execution.datasources.FilePartition;
import org.apache.spark.sql.execution.datasources.PartitionedFile;
import org.apache.spark.util.SerializableConfiguration;
import org.apache.spark.util.TaskCompletionListener;
import org.jspecify.annotations.Nullable;
import scala.collection.Iterator;

/**
 * A scan of files that may not be the ones which the driver listed, since it reads another copy or through a relay. Spark
 * would read whatever is there, and can be told to skip a missing file. So each must have the listed length, and a copy
 * must have the listed time and digest too, both before and after it is read.
 */
public final class ListedFilesRdd extends RDD<InternalRow> {
    private static final long serialVersionUID = 1;
    private static final String LISTED_TIME = "tollgate.modified.";
    private static final String LISTED_ETAG = "tollgate.etag.";

    static final String CURE = " Bring the folder's copies up to date, and keep their times equal, as rsync -ac does.";

    /**
     * The version that a file with several copies must have.
     *
     * @param ownCopy where the reading site's relay describes the copy that a task reads directly
     */
    public record Wanted(Path file, Copy listed, RelayClient ownCopy) implements Serializable {}

    private final RDD<InternalRow> scan;
    private final SerializableConfiguration conf;
    private final Map<String, List<Wanted>> copied;
    private final ReadPattern pattern;

    /**
     * {@code conf} has the scan's options.
     *
     * @param copied for each data file's {@link Folder#normal} path, those of it and its deletion vector that have several copies
     * @param step the scan's plan, from which its reads are foreseen. Null if it may be left before its end, as under a LIMIT.
     */
    public ListedFilesRdd(
            RDD<InternalRow> scan,
            Configuration conf,
            Map<String, List<Wanted>> copied,
            @Nullable FileSourceScanExec step) {
        super(scan, scan.elementClassTag());
        this.scan = scan;
        this.conf = new SerializableConfiguration(conf);
        this.copied = copied;
        pattern = step == null ? ReadPattern.Simple.UNKNOWN : ReadPattern.of(step);
    }

    /** Set for a file of this task's that has several copies. */
    static @Nullable String listedEtag(Path file) {
        TaskContext task = TaskContext.get();
        return task == null ? null : task.getLocalProperty(LISTED_ETAG + Folder.normal(file));
    }

    /** For a file of this task's whose relay names no version. Of several copies, it could have served any. */
    static long timeOfOnlyCopy(Path file) throws IOException {
        TaskContext task = TaskContext.get();
        String time = task == null ? null : task.getLocalProperty(LISTED_TIME + Folder.normal(file));
        if (time == null) {
            throw RelayFault.failTask(
                    new IOException("The relay named no version of " + file + ". Let its ETag header through."));
        }
        return Long.parseLong(time);
    }

    @Override
    public Partition[] getPartitions() {
        return scan.partitions();
    }

    /** Those of its files that come through a relay. */
    List<ReadAhead.Split> splits(FilePartition partition) {
        List<ReadAhead.Split> splits = new ArrayList<>();
        for (PartitionedFile file : partition.files()) {
            FileAddress address = RelayFileSystem.address(file.toPath(), conf.value());
            if (address != null) {
                String path = Folder.normal(file.toPath());
                String etag = copiedFor(file).stream()
                        .filter(wanted -> Folder.normal(wanted.file).equals(path))
                        .map(wanted -> wanted.listed.etag())
                        .findFirst()
                        .orElse(null);
                FileAddress listed = address.listedAs(file.fileSize(), etag);
                splits.add(new ReadAhead.Split(listed, file.start(), file.length(), pattern));
            }
        }
        return splits;
    }

    private void readAhead(FilePartition partition, TaskContext task) {
        List<ReadAhead.Split> splits = splits(partition);
        ReadAhead ahead = ReadAhead.of(task);
        ahead.expect(splits);
        task.addTaskCompletionListener((TaskCompletionListener) done -> ahead.finish(splits));
        // All are about to be checked, also those that are too far ahead to be fetched.
        for (ReadAhead.Split split : splits) {
            var unused = ahead.open(split.address(), pattern.tailBytes());
        }
    }

    @Override
    public Iterator<InternalRow> compute(Partition partition, TaskContext task) {
        List<PartitionedFile> files = List.of(((FilePartition) partition).files());
        for (PartitionedFile file : files) {
            copiedFor(file)
                    .forEach(wanted -> task.getLocalProperties()
                            .setProperty(LISTED_ETAG + Folder.normal(wanted.file), wanted.listed.etag()));
            if (listedEtag(file.toPath()) == null) {
                task.getLocalProperties()
                        .setProperty(
                                LISTED_TIME + Folder.normal(file.toPath()), Long.toString(file.modificationTime()));
            }
        }
        readAhead((FilePartition) partition, task);
        files.forEach(this::check);
        task.addTaskCompletionListener((TaskCompletionListener) done -> {
            if (!done.isFailed() && !done.isInterrupted()) {
                files.forEach(this::check);
            }
        });
        return scan.iterator(partition, task);
    }

    private List<Wanted> copiedFor(PartitionedFile file) {
        return copied.getOrDefault(Folder.normal(file.toPath()), List.of());
    }

    private void check(PartitionedFile listed) {
        Path file = listed.toPath();
        long length = reading(file, files -> files.getFileStatus(file)).getLen();
        if (length != listed.fileSize()) {
            throw new PlacementException(
                    "The driver listed " + file + " with " + listed.fileSize() + " bytes, but this site finds " + length
                            + ". Bring the folder's copies up to date, and run REFRESH TABLE.");
        }
        copiedFor(listed).forEach(this::checkCopy);
    }

    /** A read through the relay names the digest in its requests. */
    private void checkCopy(Wanted wanted) {
        Path file = wanted.file;
        long modifiedMs = reading(file, files -> files.getFileStatus(file)).getModificationTime();
        if (wanted.listed.modifiedMs() != modifiedMs) {
            throw new PlacementException(
                    "The driver's " + file + " was modified at " + Instant.ofEpochMilli(wanted.listed.modifiedMs())
                            + ", but this site's copy at " + Instant.ofEpochMilli(modifiedMs) + "." + CURE);
        }
        if (!reading(
                file,
                files -> files instanceof RelayFileSystem
                        || Copy.nameSameBytes(
                                wanted.listed.etag(), wanted.ownCopy.copy().etag()))) {
            throw new PlacementException(otherBytes(file));
        }
    }

    private <T> T reading(Path file, FailableFunction<FileSystem, T, IOException> look) {
        try {
            return look.apply(file.getFileSystem(conf.value()));
        } catch (IOException fault) {
            throw new PlacementException(
                    fault instanceof RelayFault refusal && refusal.isOtherVersion()
                            ? otherBytes(file)
                            : "The driver listed " + file + ", but this site cannot read it. " + fault.getMessage(),
                    fault);
        }
    }

    private static String otherBytes(Path file) {
        return "This site finds other bytes in " + file + " than the driver listed." + CURE;
    }
}
