package dev.tollgate.spark.plan;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.And;
import org.apache.spark.sql.catalyst.expressions.AttributeReference;
import org.apache.spark.sql.catalyst.expressions.BasePredicate;
import org.apache.spark.sql.catalyst.expressions.BoundReference;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.Predicate;
import org.apache.spark.sql.catalyst.trees.TreeNodeTag;
import org.apache.spark.sql.execution.FileSourceScanExec;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.datasources.FileIndex;
import org.apache.spark.sql.execution.datasources.FilePartition;
import org.apache.spark.sql.execution.datasources.FileStatusWithMetadata;
import org.apache.spark.sql.execution.datasources.HadoopFsRelation;
import org.apache.spark.sql.execution.datasources.PartitionDirectory;
import org.apache.spark.sql.types.StructType;
import org.jspecify.annotations.Nullable;
import scala.Option;
import scala.collection.immutable.Seq;
import scala.jdk.javaapi.CollectionConverters;

/** The files that one step of a plan reads, after partition pruning. */
public final class Scan {
    record File(InternalRow partitionValues, FileStatusWithMetadata status, Optional<DeletionVector> vector) {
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

    /** The step as Spark planned it. It keeps the files that it first listed, where a copy of it would list them anew. */
    private static final TreeNodeTag<FileSourceScanExec> PLANNED = new TreeNodeTag<>("tollgate.planned");

    final FileSourceScanExec step;
    boolean keepsPartitions;

    private final List<File> files = new ArrayList<>();
    private final Folders folders;
    private final List<Shard> shards;
    private final Map<Path, Copy> listedCopies = new HashMap<>();

    Scan(FileSourceScanExec step, Folders folders) {
        this.step = step;
        this.folders = folders;
        directories(step)
                .forEachRemaining(partition -> Scala.list(partition.files())
                        .forEach(file -> files.add(new File(
                                partition.values(),
                                file,
                                DeletionVector.of(file, step.relation().fileFormat(), folders)))));
        List<Path> paths = files.stream().map(file -> file.status().getPath()).toList();
        if (!AllowList.isDeltas(step.relation().location())) {
            paths.forEach(folders::checkNoLogOfStricterRows);
        }
        shards = shardsOf(files);
        folders.checkLinks(paths);
        shards.forEach(shard -> folders.checkLinks(
                shard.deletes().stream().map(FileStatus::getPath).toList()));
        if (source() == null) {
            new Listing(step, folders).check(paths, byFolder(files).keySet());
        }
    }

    /** Null if the driver listed the files. */
    public @Nullable TableSource source() {
        return step.relation().location() instanceof TableSource source ? source : null;
    }

    /** Those in which plain Spark would read the files. */
    public List<FilePartition> plainPartitions() {
        TableSource source = source();
        return source != null ? source.plainPartitions() : partitions(readAll(Map.of()));
    }

    static List<FilePartition> partitions(FileSourceScanExec scan) {
        return Stream.of(scan.inputRDD().partitions())
                .map(FilePartition.class::cast)
                .toList();
    }

    /** All that is read for those files. The folders that hold nothing but their delete files come last. */
    List<Shard> shardsOf(List<File> chosen) {
        TableSource source = source();
        Map<Folder, List<FileStatus>> deletes = new TreeMap<>(Comparator.comparing(Folder::name));
        if (source != null) {
            chosen.stream()
                    .flatMap(file -> source.deleteFiles(file.status()).stream())
                    .distinct()
                    .forEach(file -> deletes.computeIfAbsent(folders.of(file.getPath()), folder -> new ArrayList<>())
                            .add(file));
        }
        List<Shard> all = new ArrayList<>();
        byFolder(chosen)
                .forEach((folder, own) ->
                        all.add(new Shard(this, folder, own, requireNonNullElse(deletes.remove(folder), List.of()))));
        deletes.forEach((folder, own) -> all.add(new Shard(this, folder, List.of(), own)));
        return all;
    }

    private Map<Folder, List<File>> byFolder(List<File> chosen) {
        Map<Folder, List<File>> byFolder = new TreeMap<>(Comparator.comparing(Folder::name));
        for (File file : chosen) {
            byFolder.computeIfAbsent(folders.of(file.status().getPath()), folder -> new ArrayList<>())
                    .add(file);
        }
        return byFolder;
    }

    /** Spark passes a tag on to each copy of a step. */
    static void shareFilesWithCopies(SparkPlan step) {
        if (step instanceof FileSourceScanExec scan && scan.subqueries().nonEmpty()) {
            scan.setTagValue(PLANNED, scan);
        }
    }

    static FileSourceScanExec planned(FileSourceScanExec step) {
        return step.getTagValue(PLANNED).getOrElse(() -> step);
    }

    /** As in Spark, a subquery's value only leaves out partitions of what was listed without it. */
    private static Iterator<PartitionDirectory> directories(FileSourceScanExec step) {
        FileSourceScanExec planned = planned(step);
        var listed = planned.selectedPartitions()
                .filePartitionIterator()
                .map(partition -> new PartitionDirectory(
                        partition.values(), partition.files().toList()));
        if (planned.partitionFilters().equals(step.partitionFilters())) {
            return CollectionConverters.asJava(listed);
        }
        BasePredicate wanted = Predicate.createInterpreted(bound(
                step.partitionFilters().<Expression>reduce(And::new),
                step.relation().partitionSchema()));
        wanted.initialize(0);
        return CollectionConverters.asJava(listed.filter(partition -> wanted.eval(partition.values())));
    }

    private static Expression bound(Expression filter, StructType columns) {
        if (filter instanceof AttributeReference column) {
            int index = columns.fieldIndex(column.name());
            return new BoundReference(index, columns.apply(index).dataType(), true);
        }
        return filter.mapChildren(part -> bound(part, columns));
    }

    /** The table that a path or pattern is part of: all before its first wildcard or partition. */
    static Path tableOf(Path path) {
        Path table = path;
        for (Path above = path; above.getParent() != null; above = above.getParent()) {
            if (StringUtils.containsAny(above.getName(), "=*?{[")) {
                table = above.getParent();
            }
        }
        return table;
    }

    /** Two scans of a self-join can be equal, and each has its own shards. */
    @SuppressWarnings("ReferenceEquality")
    public boolean is(SparkPlan other) {
        return step == other;
    }

    /** Whether the steps above need plain Spark's partitions, which mix the files of several folders. */
    public boolean keepsPartitions() {
        return keepsPartitions;
    }

    /** Spark's own scan, with more options. */
    public FileSourceScanExec readAll(Map<String, String> options) {
        return read(files, options);
    }

    /** With the scan's options. */
    public Configuration conf() {
        HadoopFsRelation table = step.relation();
        return table.sparkSession().sessionState().newHadoopConfWithOptions(table.options());
    }

    /**
     * The driver's version of each of these files. It has {@code find} look for each once, for all sites. Spark's list cannot
     * say: it may be older than the file, and Delta's has the times in its log.
     */
    public synchronized List<Copy> listedCopies(List<Path> copied, Function<List<Path>, List<Copy>> find) {
        List<Path> unknown =
                copied.stream().filter(file -> !listedCopies.containsKey(file)).toList();
        List<Copy> found = find.apply(unknown);
        for (int i = 0; i < unknown.size(); i++) {
            listedCopies.put(unknown.get(i), found.get(i));
        }
        return copied.stream().map(listedCopies::get).toList();
    }

    List<Shard> shards() {
        return shards;
    }

    FileSourceScanExec read(List<File> chosen, Map<String, String> more) {
        HadoopFsRelation whole = step.relation();
        scala.collection.immutable.Map<String, String> options = whole.options();
        for (Map.Entry<String, String> option : more.entrySet()) {
            options = options.$plus(new scala.Tuple2<>(option.getKey(), option.getValue()));
        }
        HadoopFsRelation relation = new HadoopFsRelation(
                new Index(chosen, whole.partitionSchema()),
                whole.partitionSchema(),
                whole.dataSchema(),
                Option.empty(),
                whole.fileFormat(),
                options,
                whole.sparkSession());
        return new FileSourceScanExec(
                relation,
                Option.empty(),
                step.output(),
                step.requiredSchema(),
                step.partitionFilters(),
                Option.empty(),
                Option.empty(),
                step.dataFilters(),
                step.tableIdentifier(),
                true);
    }
}
