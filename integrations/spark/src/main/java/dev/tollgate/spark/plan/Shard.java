package dev.tollgate.spark.plan;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.hadoop.fs.Path;
import org.apache.spark.sql.execution.FileSourceScanExec;
import org.apache.spark.sql.execution.datasources.FilePartition;
import org.apache.spark.sql.execution.datasources.PartitionedFile;

/** The files that a scan reads in one folder. */
public record Shard(Scan scan, Folder folder, List<Scan.File> files) {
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
        return Stream.of(read(Map.of()).inputRDD().partitions())
                .map(FilePartition.class::cast)
                .toList();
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
        return files.stream().mapToLong(Scan.File::bytes).sum();
    }

    public boolean canSplit() {
        return files.stream().mapToLong(Scan.File::bytes).max().orElse(0) * LEAST_FILES_TO_SPLIT <= bytes();
    }

    /** The scan of these files alone, with more options. */
    public FileSourceScanExec read(Map<String, String> options) {
        return scan.read(files, options);
    }
}
