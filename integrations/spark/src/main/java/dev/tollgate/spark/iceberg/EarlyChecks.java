package dev.tollgate.spark.iceberg;

import dev.tollgate.spark.PlacementException;
import dev.tollgate.spark.plan.Folders;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.spark.SparkReadOptions;
import org.apache.iceberg.spark.SparkWriteConf;
import org.apache.iceberg.spark.source.SparkTable;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.plans.logical.AppendData;
import org.apache.spark.sql.catalyst.plans.logical.OverwriteByExpression;
import org.apache.spark.sql.catalyst.plans.logical.OverwritePartitionsDynamic;
import org.apache.spark.sql.catalyst.plans.logical.V2WriteCommand;
import org.apache.spark.sql.connector.catalog.Table;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;
import scala.jdk.javaapi.CollectionConverters;

/** Refuses what Iceberg would answer or commit while Spark optimizes a plan. */
public final class EarlyChecks {
    /** The first would answer from the manifests, and the second read files that a program has chosen. */
    private static final List<String> REFUSED_OPTIONS =
            List.of(SparkReadOptions.AGGREGATE_PUSH_DOWN_ENABLED, SparkReadOptions.SCAN_TASK_SET_ID);

    private EarlyChecks() {}

    /** Before Spark asks the table for a scan. */
    public static void checkSource(DataSourceV2Relation source, Folders folders) {
        IcebergTable table = IcebergTable.of(source.table(), folders);
        table.checkOpening();
        MetadataTables.check(source.table(), table);
        for (String option : REFUSED_OPTIONS) {
            if (source.options().containsKey(option)
                    && !Compaction.isUnderWay(source.options().get(option))) {
                throw new PlacementException(
                        "Tollgate cannot place a scan that has the option " + option + ". Leave it out.");
            }
        }
    }

    /** DESCRIBE EXTENDED counts a table's rows by its metadata, with no scan. */
    public static void checkDescribed(Table table, Folders folders) {
        IcebergTable.of(table, folders).checkSummaries();
    }

    /** Before Spark asks the table for a write, which is when Iceberg would commit a merged schema. */
    public static void checkTarget(SparkSession session, V2WriteCommand command, Folders folders) {
        var target = (DataSourceV2Relation) command.table();
        checkSource(target, folders);
        Map<String, String> options = new HashMap<>(target.options());
        options.putAll(new CaseInsensitiveStringMap(CollectionConverters.asJava(optionsOf(command))));
        var write = new SparkWriteConf(
                session,
                ((SparkTable) IcebergTable.unwrapped(target.table())).table(),
                new CaseInsensitiveStringMap(options));
        if (write.mergeSchema()) {
            throw new PlacementException(
                    "A write with mergeSchema would change its table before Tollgate has admitted the query,"
                            + " and a refusal could not undo that. Add the columns with ALTER TABLE.");
        }
        if (write.rewrittenFileSetId() != null && !Compaction.isUnderWay(write.rewrittenFileSetId())) {
            throw new PlacementException(
                    "Tollgate cannot place Iceberg's own actions, which commit by themselves. Call rewrite_data_files.");
        }
    }

    private static scala.collection.Map<String, String> optionsOf(V2WriteCommand command) {
        if (command instanceof AppendData append) {
            return append.writeOptions();
        }
        if (command instanceof OverwriteByExpression overwrite) {
            return overwrite.writeOptions();
        }
        return command instanceof OverwritePartitionsDynamic overwrite
                ? overwrite.writeOptions()
                : CollectionConverters.asScala(Map.<String, String>of());
    }
}
