package dev.tollgate.spark.iceberg;

import dev.tollgate.spark.PlacementException;
import dev.tollgate.spark.plan.Residency;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.StreamSupport;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.Table;
import org.apache.iceberg.actions.BinPackRewriteFilePlanner;
import org.apache.iceberg.actions.RewriteDataFilesCommitManager;
import org.apache.iceberg.actions.RewriteFileGroup;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.spark.FileRewriteCoordinator;
import org.apache.iceberg.spark.ScanTaskSetManager;
import org.apache.iceberg.spark.Spark3Util;
import org.apache.iceberg.spark.SparkReadOptions;
import org.apache.iceberg.spark.SparkUtil;
import org.apache.iceberg.spark.SparkWriteOptions;
import org.apache.iceberg.spark.source.SparkTable;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.catalyst.plans.logical.AppendData;
import org.apache.spark.sql.catalyst.util.MapData;
import org.apache.spark.sql.classic.Dataset;
import org.apache.spark.sql.connector.read.Scan;
import org.apache.spark.sql.execution.datasources.SparkExpressionConverter;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;
import org.jspecify.annotations.Nullable;
import scala.Option;
import scala.jdk.javaapi.CollectionConverters;

/**
 * {@code rewrite_data_files}. Iceberg chooses the files, but within each folder. One placed write then rewrites them
 * there, and its files are committed in their place.
 */
final class Compaction {
    private static final String RESULT = "rewritten_data_files_count INT, added_data_files_count INT,"
            + " rewritten_bytes_count BIGINT, failed_data_files_count INT, removed_delete_files_count INT";

    /** By the ID under which files are handed to Iceberg's scan, and taken from its write. */
    private static final Map<String, List<RewriteFileGroup>> UNDER_WAY = new ConcurrentHashMap<>();

    private final ProcedureCall call;
    private final Table table;
    private final IcebergTable kept;

    private Compaction(ProcedureCall call) {
        this.call = call;
        table = call.table.table();
        kept = call.kept();
    }

    static Iterator<Scan> run(ProcedureCall call) {
        if (call.text("sort_order").isPresent()
                || !call.text("strategy").orElse("binpack").equalsIgnoreCase("binpack")) {
            throw new PlacementException("Tollgate compacts only by the strategy binpack. To have the new files sorted,"
                    + " give the table an order with ALTER TABLE ... WRITE ORDERED BY.");
        }
        return new Compaction(call).run();
    }

    static boolean isUnderWay(@Nullable String id) {
        return id != null && UNDER_WAY.containsKey(id);
    }

    /** How many files should take the place of those of its own. */
    static int filesWanted(String id, Predicate<FileScanTask> isRewritten) {
        return UNDER_WAY.getOrDefault(id, List.of()).stream()
                .filter(group -> isRewritten.test(group.fileScanTasks().get(0)))
                .mapToInt(RewriteFileGroup::expectedOutputFiles)
                .sum();
    }

    private Iterator<Scan> run() {
        kept.checkCommit(Residency.ANYWHERE);
        var snapshot = kept.metadata.currentSnapshot();
        List<RewriteFileGroup> groups = plan(snapshot == null ? null : snapshot.snapshotId());
        if (!groups.isEmpty()) {
            rewrite(groups);
            var commits = new RewriteDataFilesCommitManager(table, snapshot.snapshotId());
            Commits.make(call.table, () -> commits.commitOrClean(new HashSet<>(groups)));
            call.session.sharedState().cacheManager().recacheByPlan(call.session, relation(call.table, Map.of()));
        }
        return ProcedureCall.result(
                RESULT,
                groups.stream().mapToInt(RewriteFileGroup::inputFileNum).sum(),
                groups.stream().mapToInt(group -> group.addedFiles().size()).sum(),
                groups.stream()
                        .mapToLong(RewriteFileGroup::inputFilesSizeInBytes)
                        .sum(),
                0,
                groups.stream().mapToInt(group -> group.danglingDVs().size()).sum());
    }

    private List<RewriteFileGroup> plan(@Nullable Long snapshot) {
        var planner = new BinPackRewriteFilePlanner(table, filter(), snapshot, SparkUtil.caseSensitive(call.session)) {
            @Override
            protected Iterable<List<FileScanTask>> planFileGroups(Iterable<FileScanTask> ofPartition) {
                return StreamSupport.stream(ofPartition.spliterator(), false)
                        .collect(Collectors.groupingBy(
                                task -> kept.folderOf(task.file()), LinkedHashMap::new, Collectors.toList()))
                        .values()
                        .stream()
                        .flatMap(tasks ->
                                StreamSupport.stream(super.planFileGroups(tasks).spliterator(), false))
                        .toList();
            }
        };
        Map<String, String> options = options();
        for (String option : options.keySet()) {
            if (!planner.validOptions().contains(option)) {
                throw new PlacementException("Tollgate cannot compact with the option " + option + ". Use only "
                        + new TreeSet<>(planner.validOptions()) + ".");
            }
        }
        planner.init(options);
        return StreamSupport.stream(planner.plan().groups().spliterator(), false)
                .toList();
    }

    /** Iceberg's write gives each partition to one task. A table with none needs as many tasks as it should get files. */
    private void rewrite(List<RewriteFileGroup> groups) {
        RewriteFileGroup first = groups.get(0);
        String id = UUID.randomUUID().toString();
        // Its columns include the rows' lineage, which must be kept.
        SparkTable whole = new SparkTable(table, null, false, true);
        UNDER_WAY.put(id, groups);
        ScanTaskSetManager.get().stageTasks(table, id, tasksOf(groups));
        try {
            Dataset<Row> rows =
                    Dataset.ofRows(call.session, relation(whole, Map.of(SparkReadOptions.SCAN_TASK_SET_ID, id)));
            if (kept.metadata.spec(first.outputSpecId()).isUnpartitioned()) {
                rows = rows.coalesce(filesWanted(id, task -> true));
            }
            Map<String, String> options = Map.of(
                    SparkWriteOptions.REWRITTEN_FILE_SCAN_TASK_SET_ID,
                    id,
                    SparkWriteOptions.TARGET_FILE_SIZE_BYTES,
                    String.valueOf(first.maxOutputFileSize()),
                    SparkWriteOptions.OUTPUT_SPEC_ID,
                    String.valueOf(first.outputSpecId()),
                    SparkWriteOptions.DISTRIBUTION_MODE,
                    "hash");
            var write = AppendData.byPosition(
                    relation(whole, Map.of()),
                    rows.logicalPlan(),
                    scala.collection.immutable.Map.from(CollectionConverters.asScala(options)));
            call.session
                    .sessionState()
                    .executePlan(write, call.session.sessionState().executePlan$default$2())
                    .assertCommandExecuted();
            Set<DataFile> written = FileRewriteCoordinator.get().fetchNewFiles(table, id);
            groups.forEach(group -> group.setOutputFiles(group.equals(first) ? written : Set.of()));
        } finally {
            UNDER_WAY.remove(id);
            ScanTaskSetManager.get().removeTasks(table, id);
            FileRewriteCoordinator.get().clearRewrite(table, id);
        }
    }

    private DataSourceV2Relation relation(SparkTable of, Map<String, String> options) {
        return DataSourceV2Relation.create(
                of, Option.apply(call.catalog), Option.apply(call.name), new CaseInsensitiveStringMap(options));
    }

    private Expression filter() {
        String name = Spark3Util.quotedFullIdentifier(call.catalog.name(), call.name);
        return call.text("where")
                .map(where -> ProcedureCall.passingFaults(
                        () -> SparkExpressionConverter.collectResolvedSparkExpression(call.session, name, where)))
                .map(SparkExpressionConverter::convertToIcebergExpression)
                .orElse(Expressions.alwaysTrue());
    }

    private Map<String, String> options() {
        Map<String, String> options = new HashMap<>();
        call.argument("options", MapData.class).ifPresent(map -> {
            for (int entry = 0; entry < map.numElements(); entry++) {
                options.put(
                        map.keyArray().getUTF8String(entry).toString(),
                        String.valueOf(map.valueArray().getUTF8String(entry)));
            }
        });
        return options;
    }

    private static List<FileScanTask> tasksOf(List<RewriteFileGroup> groups) {
        return groups.stream().flatMap(group -> group.fileScanTasks().stream()).toList();
    }
}
