package dev.tollgate.spark.write;

import dev.tollgate.spark.executors.Executors;
import dev.tollgate.spark.plan.Plans;
import dev.tollgate.spark.rows.RowsExec;
import dev.tollgate.spark.run.PlacedExec;
import dev.tollgate.spark.run.Statement;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.SaveMode;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.execution.SortExec;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.command.DataWritingCommandExec;
import org.apache.spark.sql.execution.datasources.InsertIntoHadoopFsRelationCommand;
import org.apache.spark.sql.execution.datasources.WriteFilesExec;

/**
 * A write to a table of files. Spark's command deletes before it asks for rows, so it starts only once all of them are at
 * the driver's site. From then on not even a lost lease stops it, since that would leave the table empty.
 */
public record FileWrite(InsertIntoHadoopFsRelationCommand insert, Destinations destinations)
        implements GuardedExec.Guard {
    public static SparkPlan guarded(DataWritingCommandExec write, Destinations destinations) {
        return new GuardedExec(
                new FileWrite((InsertIntoHadoopFsRelationCommand) write.cmd(), destinations),
                Plans.mapChildren(write, FileWrite::placed));
    }

    @Override
    public InternalRow[] run(SparkPlan write) {
        if (destinations.isLeftAlone(insert)) {
            return write.executeCollect();
        }
        PlacedExec query = (PlacedExec) Plans.nodes(write)
                .filter(PlacedExec.class::isInstance)
                .findFirst()
                .orElseThrow();
        try (Statement statement = query.statement()) {
            Statement.Result result = statement.run(query.plan(), true, rows -> destinations.check(insert, rows));
            Executors.Pins pins = statement.application.executors.pins();
            while (true) {
                RDD<InternalRow> rows = statement.rdd(result, pins, result.cores());
                try {
                    return withRows(write, rows).executeCollect();
                } catch (Exception fault) {
                    // Plain Spark would have gone on at other hosts. An overwrite can start again.
                    if (insert.mode() != SaveMode.Overwrite || !pins.lostAny()) {
                        throw fault;
                    }
                }
            }
        }
    }

    /** A task gets several partitions end to end, and a write relies on their order, so it needs a new sort. */
    private static SparkPlan placed(SparkPlan plan) {
        if (plan instanceof WriteFilesExec) {
            return Plans.mapChildren(plan, FileWrite::placed);
        }
        SparkPlan placed = PlacedExec.regrouped(plan instanceof SortExec sort && !sort.global() ? sort.child() : plan);
        return plan.outputOrdering().isEmpty() ? placed : new SortExec(plan.outputOrdering(), false, placed, 0);
    }

    private static SparkPlan withRows(SparkPlan step, RDD<InternalRow> rows) {
        return step instanceof PlacedExec
                ? RowsExec.of(step, rows)
                : Plans.mapChildren(step, child -> withRows(child, rows));
    }
}
