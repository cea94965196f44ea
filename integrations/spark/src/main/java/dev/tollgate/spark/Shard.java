package dev.tollgate.spark;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.hadoop.fs.Path;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.execution.FileSourceScanExec;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.datasources.FileIndex;
import org.apache.spark.sql.execution.datasources.FileStatusWithMetadata;
import org.apache.spark.sql.execution.datasources.HadoopFsRelation;
import org.apache.spark.sql.execution.datasources.PartitionDirectory;
import org.apache.spark.sql.types.StructType;
import scala.Option;
import scala.collection.immutable.Seq;
import scala.jdk.javaapi.CollectionConverters;

/** The files that a scan reads in one folder, after partition pruning. */
record Shard(FileSourceScanExec scan, Settings.Folder folder, List<Shard.File> files) {
    /** Whole files are dealt out, so with fewer a site could get much more than its share. */
    private static final int LEAST_FILES_TO_SPLIT = 20;

    record File(InternalRow partitionValues, FileStatusWithMetadata status) {
        long bytes() {
            return status.getLen();
        }
    }

    private record Index(List<File> files, StructType partitionSchema) implements FileIndex {
        @Override
        public Seq<Path> rootPaths() {
            return Scala.seq(List.of());
        }

        @Override
        public Seq<PartitionDirectory> listFiles(Seq<Expression> partitionFilters, Seq<Expression> dataFilters) {
            return Scala.seq(files.stream()
                    .map(file -> new PartitionDirectory(file.partitionValues(), Scala.seq(List.of(file.status()))))
                    .toList());
        }

        @Override
        public String[] inputFiles() {
            return files.stream()
                    .map(file -> file.status().getPath().toString())
                    .toArray(String[]::new);
        }

        @Override
        public void refresh() {}

        @Override
        public long sizeInBytes() {
            return files.stream().mapToLong(File::bytes).sum();
        }

        @Override
        public String toString() {
            return files.size() + " files";
        }
    }

    static List<Shard> of(FileSourceScanExec scan, Settings settings) {
        Map<Settings.Folder, List<File>> byFolder = new TreeMap<>(Comparator.comparing(Settings.Folder::name));
        CollectionConverters.asJava(scan.selectedPartitions().filePartitionIterator())
                .forEachRemaining(partition -> CollectionConverters.asJava(partition.files())
                        .forEachRemaining(file -> byFolder.computeIfAbsent(
                                        settings.folderOf(file.getPath()), folder -> new ArrayList<>())
                                .add(new File(partition.values(), file))));
        return byFolder.entrySet().stream()
                .map(entry -> new Shard(scan, entry.getKey(), entry.getValue()))
                .toList();
    }

    /** Two scans of a self-join can be equal, and each has its own shards. */
    @SuppressWarnings("ReferenceEquality")
    boolean isOf(FileSourceScanExec other) {
        return scan == other;
    }

    long bytes() {
        return files.stream().mapToLong(File::bytes).sum();
    }

    boolean canSplit() {
        return files.stream().mapToLong(File::bytes).max().orElse(0) * LEAST_FILES_TO_SPLIT <= bytes();
    }

    /** No site gets more than its share, but for one that takes what is left: one with a copy, if there is any. */
    Map<String, Shard> deal(Map<String, Double> shares) {
        String last = Collections.max(
                shares.keySet(),
                Comparator.<String, Boolean>comparing(folder.sites()::contains).thenComparing(shares::get));
        Map<String, Double> room = new TreeMap<>();
        shares.forEach((site, share) -> room.put(site, site.equals(last) ? 0 : share * bytes()));
        Map<String, Shard> dealt = new TreeMap<>();
        for (File file : files) {
            String site = room.entrySet().stream()
                    .filter(left -> left.getValue() >= file.bytes())
                    .map(Map.Entry::getKey)
                    .findFirst()
                    .orElse(last);
            room.merge(site, (double) -file.bytes(), Double::sum);
            dealt.computeIfAbsent(site, key -> new Shard(scan, folder, new ArrayList<>()))
                    .files()
                    .add(file);
        }
        return dealt;
    }

    /** The scan of these files alone, with more options. */
    SparkPlan toScan(Map<String, String> more) {
        HadoopFsRelation whole = scan.relation();
        scala.collection.immutable.Map<String, String> options = whole.options();
        for (Map.Entry<String, String> option : more.entrySet()) {
            options = options.$plus(new scala.Tuple2<>(option.getKey(), option.getValue()));
        }
        HadoopFsRelation relation = new HadoopFsRelation(
                new Index(files, whole.partitionSchema()),
                whole.partitionSchema(),
                whole.dataSchema(),
                Option.empty(),
                whole.fileFormat(),
                options,
                whole.sparkSession());
        return new FileSourceScanExec(
                relation,
                Option.empty(),
                scan.output(),
                scan.requiredSchema(),
                scan.partitionFilters(),
                Option.empty(),
                Option.empty(),
                scan.dataFilters(),
                scan.tableIdentifier(),
                true);
    }
}
