package dev.tollgate.spark.plan;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.spark.sql.execution.FileSourceScanExec;
import org.apache.spark.sql.execution.datasources.FilePartition;
import org.apache.spark.sql.execution.datasources.PartitionedFile;

/**
 * The files that a scan reads in one folder.
 *
 * @param deletes the {@linkplain TableSource#deleteFiles delete files} among them, whose rows may be in other folders
 */
public record Shard(Scan scan, Folder folder, List<Scan.File> files, List<FileStatus> deletes) {
    /** Whole partitions are dealt out, so with fewer files a site could get much more than its share. */
    private static final int LEAST_FILES_TO_SPLIT = 20;

    /** A site's partitions of a shard, from the first to before the last. */
    record Slice(String site, int from, int to) {}

    /**
     * Deals partitions out in order, so that the rows are the same whatever the shares. No site gets more than its share,
     * but for one that takes what is left: one with a copy, if there is any.
     */
    static List<Slice> deal(List<Long> partitionBytes, Map<String, Double> shares, List<String> copies) {
        long total = partitionBytes.stream().mapToLong(Long::longValue).sum();
        List<String> sites = new ArrayList<>(shares.keySet());
        sites.sort(Comparator.<String, Boolean>comparing(copies::contains).thenComparing(shares::get));
        List<Slice> slices = new ArrayList<>();
        int next = 0;
        for (String site : sites) {
            boolean last = site.equals(sites.get(sites.size() - 1));
            double room = last ? Double.POSITIVE_INFINITY : shares.getOrDefault(site, 0.0) * total;
            int from = next;
            while (next < partitionBytes.size() && partitionBytes.get(next) <= room) {
                room -= partitionBytes.get(next++);
            }
            if (next > from) {
                slices.add(new Slice(site, from, next));
            }
        }
        return slices;
    }

    /** Those that Spark makes of these files alone. */
    public List<FilePartition> partitions() {
        return Scan.partitions(read(Map.of()));
    }

    /** What a task needs in order to give this folder's rows: its files, and then their delete files in other folders. */
    public List<Shard> withDeletes() {
        return scan.source() == null ? List.of(this) : scan.shardsOf(files);
    }

    public boolean hasRows() {
        return !files.isEmpty();
    }

    public int fileCount() {
        return files.size() + deletes.size();
    }

    /** Each site's partitions, in the order of the rows. */
    public Map<String, List<FilePartition>> deal(List<FilePartition> partitions, Map<String, Double> shares) {
        List<Long> bytes = partitions.stream()
                .map(partition -> Stream.of(partition.files())
                        .mapToLong(PartitionedFile::length)
                        .sum())
                .toList();
        Map<String, List<FilePartition>> dealt = new LinkedHashMap<>();
        deal(bytes, shares, folder.sites())
                .forEach(slice -> dealt.put(slice.site(), partitions.subList(slice.from(), slice.to())));
        return dealt;
    }

    public List<Path> paths() {
        return files.stream().map(file -> file.status().getPath()).toList();
    }

    /** By the {@link Folder#normal} path of each file that has one. */
    public Map<String, DeletionVector> vectors() {
        Map<String, DeletionVector> vectors = new LinkedHashMap<>();
        files.forEach(file -> file.vector()
                .ifPresent(vector -> vectors.put(Folder.normal(file.status().getPath()), vector)));
        return vectors;
    }

    public long bytes() {
        return files.stream().mapToLong(Scan.File::bytes).sum() + deleteBytes();
    }

    long deleteBytes() {
        return deletes.stream().mapToLong(FileStatus::getLen).sum();
    }

    public boolean canSplit() {
        return files.stream().mapToLong(Scan.File::bytes).max().orElse(0) * LEAST_FILES_TO_SPLIT <= bytes();
    }

    /** The scan of these files alone, with more options. */
    public FileSourceScanExec read(Map<String, String> options) {
        return scan.read(files, options);
    }
}
