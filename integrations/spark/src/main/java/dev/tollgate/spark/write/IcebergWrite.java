package dev.tollgate.spark.write;

import dev.tollgate.spark.PlacementException;
import dev.tollgate.spark.iceberg.Commits;
import dev.tollgate.spark.iceberg.IcebergScan;
import dev.tollgate.spark.iceberg.IcebergTable;
import dev.tollgate.spark.iceberg.NewFiles;
import dev.tollgate.spark.plan.Folders;
import dev.tollgate.spark.plan.Plans;
import dev.tollgate.spark.plan.RenumberedExec;
import dev.tollgate.spark.plan.Residency;
import dev.tollgate.spark.plan.Scala;
import dev.tollgate.spark.plan.WriteExec;
import dev.tollgate.spark.run.PlacedExec;
import dev.tollgate.spark.run.Statement;
import java.io.IOException;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.commons.lang3.SerializationUtils;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.iceberg.FileScanTask;
import org.apache.spark.TaskContext;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.DynamicPruningExpression;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.GenericInternalRow;
import org.apache.spark.sql.catalyst.expressions.UnsafeProjection;
import org.apache.spark.sql.catalyst.plans.physical.RangePartitioning;
import org.apache.spark.sql.connector.catalog.Table;
import org.apache.spark.sql.connector.read.Scan;
import org.apache.spark.sql.connector.read.SupportsRuntimeFiltering;
import org.apache.spark.sql.connector.write.BatchWrite;
import org.apache.spark.sql.connector.write.DataWriterFactory;
import org.apache.spark.sql.connector.write.PhysicalWriteInfoImpl;
import org.apache.spark.sql.connector.write.RowLevelOperation;
import org.apache.spark.sql.connector.write.RowLevelOperationTable;
import org.apache.spark.sql.connector.write.WriterCommitMessage;
import org.apache.spark.sql.execution.InSubqueryExec;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.UnionExec;
import org.apache.spark.sql.execution.datasources.v2.BatchScanExec;
import org.apache.spark.sql.execution.datasources.v2.V2ExistingTableWriteExec;
import org.apache.spark.sql.execution.datasources.v2.WriteDeltaExec;
import org.apache.spark.sql.execution.datasources.v2.WritingSparkTask;
import org.apache.spark.sql.sources.Filter;
import org.apache.spark.sql.sources.In;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import scala.collection.immutable.Map$;
import scala.jdk.javaapi.CollectionConverters;

/**
 * An INSERT, DELETE, UPDATE or MERGE of an Iceberg table. Its files are written by steps of the statement, under its
 * lease. The driver commits once, after the last stage, so whatever stops the statement before then leaves the table as it was.
 */
public record IcebergWrite(Table table, Folders folders) implements GuardedExec.Guard {
    private record Files(boolean joinsPartitions, WritingSparkTask<?> task, DataWriterFactory factory)
            implements Serializable {
        RDD<InternalRow> write(RDD<InternalRow> all) {
            return all.toJavaRDD()
                    .mapPartitions(rows ->
                            rows.hasNext() ? List.of(write(rows)).iterator() : Collections.<InternalRow>emptyIterator())
                    .rdd();
        }

        private InternalRow write(Iterator<InternalRow> rows) {
            WriterCommitMessage files = task.run(
                            factory, TaskContext.get(), CollectionConverters.asScala(rows), false, Map$.MODULE$.empty())
                    .writerCommitMessage();
            return UnsafeProjection.create(new DataType[] {DataTypes.BinaryType})
                    .apply(new GenericInternalRow(new Object[] {SerializationUtils.serialize(files)}));
        }
    }

    /** The check stays on the driver. */
    private record Checked(String site, Files files, NewFiles place) implements WriteExec.Writer {

        @Override
        public boolean joinsPartitions() {
            return files.joinsPartitions;
        }

        @Override
        public void check(Residency rows) {
            place.check(rows);
        }

        @Override
        public RDD<InternalRow> write(RDD<InternalRow> rows) {
            return files.write(rows);
        }
    }

    /** A command that only drops whole files from the table runs no task. */
    public static SparkPlan guarded(SparkPlan command, Table table, Folders folders) {
        IcebergTable.of(table, folders).checkCommit(Residency.ANYWHERE);
        Commits.check(table);
        return command instanceof V2ExistingTableWriteExec
                ? new GuardedExec(new IcebergWrite(table, folders), Plans.mapChildren(command, PlacedExec::of))
                : command;
    }

    @Override
    public InternalRow[] run(SparkPlan command) {
        var write = (V2ExistingTableWriteExec) command;
        PlacedExec query = (PlacedExec) write.query();
        IcebergTable target = IcebergTable.of(table, folders);
        BatchWrite batch = write.write().toBatch();
        List<WriterCommitMessage> written = new ArrayList<>();
        try (Statement statement = query.statement()) {
            changedScans(query.plan()).forEach(scan -> skipUnchangedFiles(scan, statement));
            List<SparkPlan> steps = steps(write, query.plan(), batch, target);
            if (!IcebergTable.of(table, folders).dataPath().equals(target.dataPath())) {
                throw new PlacementException(
                        "The place of " + table.name() + "'s new files has just changed. Run the statement again.");
            }
            // As one plan, all its folders are quoted and admitted together.
            statement
                    .run(steps.size() == 1 ? steps.get(0) : new UnionExec(Scala.seq(steps)), rows -> {})
                    .rows()
                    .forEach(row -> written.add(SerializationUtils.deserialize(row.getBinary(0))));
        } catch (Exception fault) {
            throw explained(fault);
        }
        commit(batch, written.toArray(WriterCommitMessage[]::new));
        write.refreshCache().apply();
        return new InternalRow[0];
    }

    /** A copy of the query for each folder that gets new files. */
    List<SparkPlan> steps(V2ExistingTableWriteExec write, SparkPlan query, BatchWrite batch, IcebergTable target) {
        List<NewFiles> places = places(query, target);
        return IntStream.range(0, places.size())
                .mapToObj(copy -> step(
                        write,
                        RenumberedExec.putIn(query, copy, places.size(), IcebergWrite::readsChangedRows),
                        batch,
                        places.get(copy)))
                .toList();
    }

    /** A row that a merge inserts belongs to no folder, and it must see all the table's rows to know which those are. */
    private List<NewFiles> places(SparkPlan query, IcebergTable target) {
        List<FileScanTask> changed = changedScans(query).stream()
                .flatMap(scan -> IcebergScan.tasksOf(scan).stream())
                .toList();
        return table instanceof RowLevelOperationTable rows
                        && rows.operation().command() == RowLevelOperation.Command.MERGE
                ? NewFiles.atDataPath(changed, target, "a MERGE writes all its rows at the table's data path.")
                : NewFiles.beside(changed, target);
    }

    private SparkPlan step(V2ExistingTableWriteExec write, SparkPlan query, BatchWrite batch, NewFiles place) {
        place.check();
        if (write instanceof WriteDeltaExec) {
            place.checkEarlierDeletes();
        }
        // Iceberg makes no use of the number of partitions, which is not known yet.
        DataWriterFactory factory = place.aim(
                batch.createBatchWriterFactory(new PhysicalWriteInfoImpl(1)),
                new JavaSparkContext(query.sparkContext()));
        // As adaptive execution would join small partitions. Iceberg's other writers rely on the order within each.
        boolean joins = !place.table().isPartitioned()
                && !(write instanceof WriteDeltaExec)
                && (query.outputOrdering().isEmpty() || query.outputPartitioning() instanceof RangePartitioning);
        return new WriteExec(
                new Checked(place.site(), new Files(joins, write.writingTask(), factory), place),
                IcebergScan.putIn(query, folders, place.old()));
    }

    void commit(BatchWrite batch, WriterCommitMessage[] written) {
        Commits.make(table, () -> {
            try {
                batch.commit(written);
            } catch (RuntimeException fault) {
                batch.abort(written); // It deletes the files only if it knows that the commit was not made.
                throw fault;
            }
        });
    }

    /** After an outage, the user must know whether to run the statement again. An error in the data keeps Spark's own class. */
    private static RuntimeException explained(Exception fault) {
        Throwable why =
                fault instanceof PlacementException ? fault : ExceptionUtils.throwableOfType(fault, IOException.class);
        return why == null
                ? ExceptionUtils.asRuntimeException(fault)
                : new PlacementException("The table is unchanged. " + why.getMessage(), fault);
    }

    /** Those of the rows that the statement changes. Two steps can share one. */
    private static List<BatchScanExec> changedScans(SparkPlan query) {
        Set<Scan> seen = Collections.newSetFromMap(new IdentityHashMap<>());
        return Plans.nodes(query)
                .filter(IcebergWrite::readsChangedRows)
                .map(BatchScanExec.class::cast)
                .filter(step -> seen.add(step.scan()))
                .toList();
    }

    private static boolean readsChangedRows(SparkPlan step) {
        return step instanceof BatchScanExec scan && IcebergScan.readsChangedRows(scan);
    }

    /** Copy-on-write replaces every file that its scan reads. Spark adds a subquery that finds those in which a row changes. */
    private static void skipUnchangedFiles(BatchScanExec step, Statement statement) {
        for (Expression filter : Scala.list(step.runtimeFilters())) {
            if (filter instanceof DynamicPruningExpression pruning
                    && pruning.child() instanceof InSubqueryExec changed
                    && step.scan() instanceof SupportsRuntimeFiltering scan) {
                SparkPlan search = changed.plan().child();
                Object[] files =
                        statement
                                .run(search instanceof PlacedExec placed ? placed.plan() : search, any -> {})
                                .rows()
                                .stream()
                                .map(row -> row.getString(0))
                                .toArray();
                scan.filter(new Filter[] {new In(scan.filterAttributes()[0].describe(), files)});
            }
        }
    }
}
