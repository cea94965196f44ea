package dev.tollgate.spark.iceberg;

import dev.tollgate.spark.PlacementException;
import dev.tollgate.spark.plan.Scala;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.apache.iceberg.BaseMetadataTable;
import org.apache.iceberg.HistoryTable;
import org.apache.iceberg.MetadataLogEntriesTable;
import org.apache.iceberg.RefsTable;
import org.apache.iceberg.SnapshotsTable;
import org.apache.iceberg.spark.source.SparkTable;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.UnsafeProjection;
import org.apache.spark.sql.connector.catalog.Table;
import org.apache.spark.sql.connector.read.InputPartition;
import org.apache.spark.sql.connector.read.PartitionReader;
import org.apache.spark.sql.execution.LocalTableScanExec;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.datasources.v2.BatchScanExec;
import scala.Option;

/** The tables that describe an Iceberg table, such as {@code db.orders.snapshots}. */
final class MetadataTables {
    /** Their rows are in the one file that the driver has read already. The others have tasks read manifests past the relays. */
    private static final Set<Class<?>> ALLOWED =
            Set.of(SnapshotsTable.class, HistoryTable.class, RefsTable.class, MetadataLogEntriesTable.class);

    private MetadataTables() {}

    static boolean has(Table table) {
        return table instanceof SparkTable own && own.table() instanceof BaseMetadataTable;
    }

    static void check(Table table, IcebergTable described) {
        if (has(table) && !ALLOWED.contains(((SparkTable) table).table().getClass())) {
            throw new PlacementException("Tollgate cannot follow the values in manifests into " + table.name()
                    + ". Of Iceberg's metadata tables, it supports snapshots, history, refs and metadata_log_entries.");
        }
        if (table instanceof SparkTable own && own.table() instanceof SnapshotsTable) {
            described.checkSummaries();
        }
    }

    static SparkPlan readOnDriver(BatchScanExec scan) {
        UnsafeProjection copy = UnsafeProjection.create(scan.schema());
        List<InternalRow> rows = new ArrayList<>();
        for (InputPartition partition : Scala.list(scan.inputPartitions())) {
            try (PartitionReader<InternalRow> reader = scan.readerFactory().createReader(partition)) {
                while (reader.next()) {
                    rows.add(copy.apply(reader.get()).copy());
                }
            } catch (IOException fault) {
                throw new UncheckedIOException(fault);
            }
        }
        return new LocalTableScanExec(Scala.seq(Scala.list(scan.output())), Scala.seq(rows), Option.empty());
    }
}
