package dev.tollgate.spark.iceberg;

import dev.tollgate.spark.PlacementException;
import dev.tollgate.spark.plan.Folders;
import dev.tollgate.spark.plan.Plans;
import dev.tollgate.spark.plan.Scala;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.commons.lang3.StringUtils;
import org.apache.commons.lang3.function.Failable;
import org.apache.commons.lang3.reflect.MethodUtils;
import org.apache.iceberg.BatchScan;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.ScanTaskGroup;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.spark.sql.catalyst.plans.physical.UnknownPartitioning;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.connector.read.Scan;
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
        return plan instanceof BatchScanExec scan
                ? asFileScan(scan, folders)
                : Plans.mapChildren(plan, child -> putIn(child, folders));
    }

    /** Merge-on-read takes a data file's earlier deletes into its new ones, and its writer opens them with no relay. */
    public static void checkDeletesAreAt(String site, BatchScanExec step, Folders folders) {
        IcebergTable table = IcebergTable.of(step.table(), folders);
        IcebergScan.<FileScanTask>askList(step.scan(), "tasks").stream()
                .flatMap(task -> task.deletes().stream())
                .filter(file -> file.content() == FileContent.POSITION_DELETES)
                .filter(file -> folders.enclosing(table.path(file.location()))
                        .filter(folder -> folder.sites().contains(site))
                        .isEmpty())
                .findAny()
                .ifPresent(file -> {
                    throw new PlacementException(
                            "The table's files are written at " + site + ", where Iceberg would open " + file.location()
                                    + " past the relays. Set write.data.path to a folder at that file's site, or use copy-on-write.");
                });
    }

    private static SparkPlan asFileScan(BatchScanExec step, Folders folders) {
        IcebergTable table = IcebergTable.of(step.table(), folders);
        if (MetadataTables.has(step.table())) {
            return MetadataTables.readOnDriver(step);
        }
        Scan scan = step.scan();
        Object planner = ask(scan, "scan");
        if ((planner != null && !(planner instanceof BatchScan))
                || !(step.outputPartitioning() instanceof UnknownPartitioning)) {
            throw new PlacementException("Tollgate places only a scan of one whole snapshot of "
                    + step.table().name() + ".");
        }
        Snapshot snapshot = planner instanceof BatchScan batch ? batch.snapshot() : null;
        table.checkScan(snapshot);

        Schema columns = (Schema) ask(scan, "expectedSchema");
        Expression filter = IcebergScan.<Expression>askList(scan, "filterExpressions").stream()
                .reduce(Expressions.alwaysTrue(), Expressions::and);
        List<ScanTaskGroup<FileScanTask>> tasks = askList(scan, "taskGroups");
        var format = new IcebergFormat(
                step.table().name(),
                table.metadata,
                columns,
                filter,
                (Boolean) ask(scan, "caseSensitive"),
                step.readerFactory());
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
