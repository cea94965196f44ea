package dev.tollgate.spark.iceberg;

import dev.tollgate.spark.PlacementException;
import dev.tollgate.spark.plan.Folder;
import dev.tollgate.spark.plan.Folders;
import dev.tollgate.spark.plan.Plans;
import dev.tollgate.spark.plan.Scala;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;
import org.apache.commons.lang3.function.Failable;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.commons.lang3.reflect.MethodUtils;
import org.apache.iceberg.BaseScanTaskGroup;
import org.apache.iceberg.BatchScan;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.ScanTaskGroup;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.spark.sql.catalyst.plans.physical.UnknownPartitioning;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.connector.read.Scan;
import org.apache.spark.sql.connector.write.RowLevelOperationTable;
import org.apache.spark.sql.execution.CoalesceExec;
import org.apache.spark.sql.execution.FileSourceScanExec;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.datasources.HadoopFsRelation;
import org.apache.spark.sql.execution.datasources.v2.BatchScanExec;
import org.apache.spark.sql.types.StructType;
import scala.Option;
import scala.jdk.javaapi.CollectionConverters;

/**
 * Turns Iceberg's scan into one of Spark's own scans of files. It is then cut, placed and read through relays by the code
 * that does so for Parquet. Iceberg still chooses the files, and its readers still make the rows.
 */
public final class IcebergScan {
    private IcebergScan() {}

    /** The files are fixed here, so every stage and every retry reads the same snapshot. */
    public static SparkPlan putIn(SparkPlan plan, Folders folders) {
        return putIn(plan, folders, task -> true);
    }

    /** A scan of the rows that the statement changes reads only those files. */
    public static SparkPlan putIn(SparkPlan plan, Folders folders, List<FileScanTask> changed) {
        Set<String> files = changed.stream().map(task -> task.file().location()).collect(Collectors.toSet());
        return putIn(plan, folders, task -> files.contains(task.file().location()));
    }

    /** Whether it reads rows that its statement deletes, or writes again. */
    public static boolean readsChangedRows(BatchScanExec step) {
        return step.table() instanceof RowLevelOperationTable || isOfACompaction(step.scan());
    }

    public static List<FileScanTask> tasksOf(BatchScanExec step) {
        return groupsOf(step.scan()).stream()
                .flatMap(group -> group.tasks().stream())
                .toList();
    }

    private static SparkPlan putIn(SparkPlan plan, Folders folders, Predicate<FileScanTask> isChanged) {
        if (plan instanceof CoalesceExec all
                && all.collectLeaves().head() instanceof BatchScanExec scan
                && isOfACompaction(scan.scan())) {
            String id = (String) Failable.get(() -> FieldUtils.readField(scan.scan(), "taskSetId", true));
            return new CoalesceExec(Compaction.filesWanted(id, isChanged), putIn(all.child(), folders, isChanged));
        }
        return plan instanceof BatchScanExec scan
                ? asFileScan(scan, folders, readsChangedRows(scan) ? isChanged : task -> true)
                : Plans.mapChildren(plan, child -> putIn(child, folders, isChanged));
    }

    private static boolean isOfACompaction(Scan scan) {
        return scan.getClass().getName().equals("org.apache.iceberg.spark.source.SparkStagedScan");
    }

    private static List<ScanTaskGroup<FileScanTask>> groupsOf(Scan scan) {
        return askList(scan, "taskGroups");
    }

    private static SparkPlan asFileScan(BatchScanExec step, Folders folders, Predicate<FileScanTask> isRead) {
        IcebergTable table = IcebergTable.of(step.table(), folders);
        if (MetadataTables.has(step.table())) {
            return MetadataTables.readOnDriver(step);
        }
        Scan scan = step.scan();
        Object planner = isOfACompaction(scan) ? null : ask(scan, "scan");
        if ((planner != null && !(planner instanceof BatchScan))
                || !(step.outputPartitioning() instanceof UnknownPartitioning)) {
            throw new PlacementException("Tollgate places only a scan of one whole snapshot of "
                    + step.table().name() + ".");
        }
        Snapshot snapshot = planner instanceof BatchScan batch
                ? batch.snapshot()
                : isOfACompaction(scan) ? table.metadata.currentSnapshot() : null;
        table.checkScan(snapshot);

        Schema columns = (Schema) ask(scan, "expectedSchema");
        Expression filter = IcebergScan.<Expression>askList(scan, "filterExpressions").stream()
                .reduce(Expressions.alwaysTrue(), Expressions::and);
        List<ScanTaskGroup<FileScanTask>> tasks = groupsOf(scan).stream()
                .map(group -> group.tasks().stream().filter(isRead).toList())
                .filter(read -> !read.isEmpty())
                .<ScanTaskGroup<FileScanTask>>map(BaseScanTaskGroup::new)
                .toList();
        var format = new IcebergFormat(
                step.table().name(),
                table.metadata,
                columns,
                filter,
                (Boolean) ask(scan, "caseSensitive"),
                step.readerFactory(),
                readsCopies(tasks, table));
        var relation = new HadoopFsRelation(
                new SnapshotFiles(scan, table, snapshot, columns, tasks),
                new StructType(),
                step.schema(),
                Option.empty(),
                format,
                scala.collection.immutable.Map.from(CollectionConverters.asScala(options(step))),
                step.session());
        return new FileSourceScanExec(
                relation,
                Option.empty(),
                Scala.seq(Scala.list(step.output())),
                step.schema(),
                Scala.seq(List.of()),
                Option.empty(),
                Option.empty(),
                Scala.seq(List.of()),
                Option.empty(),
                true);
    }

    private static boolean readsCopies(List<ScanTaskGroup<FileScanTask>> groups, IcebergTable table) {
        return table.folders.all().stream().anyMatch(Folder::hasCopies)
                && groups.stream()
                        .flatMap(group -> group.tasks().stream())
                        .<ContentFile<?>>flatMap(task -> Stream.concat(Stream.of(task.file()), task.deletes().stream()))
                        .anyMatch(file -> WholeFiles.hasCopies(file.location(), table));
    }

    /** The catalog's own Hadoop settings. Iceberg never skips a file, whatever the session says. */
    private static Map<String, String> options(BatchScanExec step) {
        SparkSession session = step.session();
        String prefix =
                "spark.sql.catalog." + StringUtils.substringBefore(step.table().name(), ".") + ".hadoop.";
        Map<String, String> options =
                new HashMap<>(Map.of("ignoreMissingFiles", "false", "ignoreCorruptFiles", "false"));
        CollectionConverters.asJava(session.sessionState().conf().getAllConfs()).forEach((key, value) -> {
            if (key.startsWith(prefix)) {
                options.putIfAbsent(key.substring(prefix.length()), value);
            }
        });
        return options;
    }

    @SuppressWarnings("unchecked")
    private static <T> List<T> askList(Scan scan, String method) {
        return (List<T>) ask(scan, method);
    }

    /** Iceberg's scans have no public way to tell what they will read. */
    private static Object ask(Scan scan, String method) {
        return Failable.get(() -> MethodUtils.invokeMethod(scan, true, method));
    }
}
