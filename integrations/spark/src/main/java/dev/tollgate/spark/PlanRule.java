package dev.tollgate.spark;

import dev.tollgate.spark.iceberg.CheckedCatalog;
import dev.tollgate.spark.iceberg.EarlyChecks;
import dev.tollgate.spark.iceberg.IcebergScan;
import dev.tollgate.spark.plan.AllowList;
import dev.tollgate.spark.plan.Plans;
import dev.tollgate.spark.plan.Steps;
import dev.tollgate.spark.run.Application;
import dev.tollgate.spark.run.PlacedExec;
import dev.tollgate.spark.settings.Settings;
import dev.tollgate.spark.write.DeltaWrite;
import dev.tollgate.spark.write.Destinations;
import dev.tollgate.spark.write.DroppedTable;
import dev.tollgate.spark.write.FileWrite;
import dev.tollgate.spark.write.IcebergWrite;
import dev.tollgate.spark.write.JdbcAppend;
import dev.tollgate.spark.write.Recaching;
import dev.tollgate.spark.write.VariableWrite;
import java.util.Optional;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.connector.catalog.Table;
import org.apache.spark.sql.execution.CommandResultExec;
import org.apache.spark.sql.execution.LocalTableScanExec;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.UnionExec;
import org.apache.spark.sql.execution.command.DataWritingCommandExec;
import org.apache.spark.sql.execution.command.ExecutedCommandExec;
import org.apache.spark.sql.execution.command.v2.SetVariableExec;
import org.apache.spark.sql.execution.datasources.v2.BatchScanExec;
import org.apache.spark.sql.execution.datasources.v2.DescribeColumnExec;
import org.apache.spark.sql.execution.datasources.v2.DescribeTableExec;
import org.apache.spark.sql.execution.datasources.v2.V2CommandExec;

/** Puts all of a plan that reads or computes rows inside a {@link PlacedExec}. */
final class PlanRule extends Rule<SparkPlan> {
    private final SparkSession session;

    PlanRule(SparkSession session) {
        this.session = session;
    }

    @Override
    public SparkPlan apply(SparkPlan plan) {
        Plans.nodes(plan).forEach(Steps::checkNoBuckets);
        if (isCommand(plan)) {
            return command(plan);
        }
        if (plan instanceof UnionExec && Plans.children(plan).stream().allMatch(PlanRule::isCommand)) {
            throw new PlacementException("Tollgate admits each INSERT by itself, so a refusal of one could not undo"
                    + " those before it. Write each as a statement of its own.");
        }
        if (Plans.nodes(plan)
                .anyMatch(step -> step instanceof BatchScanExec scan && AllowList.isIcebergs(scan.table()))) {
            return placed(
                    IcebergScan.putIn(plan, Application.of(session).settings.folders()));
        }
        return plan instanceof CommandResultExec || plan instanceof LocalTableScanExec ? plan : placed(plan);
    }

    private static SparkPlan placed(SparkPlan plan) {
        return Steps.holdsObjects(plan) ? Plans.mapChildren(plan, PlanRule::placed) : PlacedExec.of(plan);
    }

    /** One that has no child reads rows by a query of its own. */
    private SparkPlan command(SparkPlan command) {
        Settings settings = Application.of(session).settings;
        if (command instanceof SetVariableExec set) {
            return VariableWrite.guarded(set, settings.sites().keySet());
        }
        Optional<Table> iceberg = AllowList.icebergTarget(command);
        if (iceberg.isPresent()) {
            return IcebergWrite.guarded(command, iceberg.get(), settings.folders());
        }
        if (AllowList.changesIcebergMetadata(command)) {
            CheckedCatalog.checkCommand(command);
            return command;
        }
        described(command)
                .filter(AllowList::isIcebergs)
                .ifPresent(table -> EarlyChecks.checkDescribed(table, settings.folders()));
        Destinations destinations = new Destinations(session, settings.folders());
        try {
            destinations.check(command);
        } catch (RuntimeException refusal) {
            DroppedTable.restoreAny();
            throw refusal;
        }
        return command instanceof DataWritingCommandExec write
                ? FileWrite.guarded(write, destinations)
                : DroppedTable.restoredOnRefusal(
                        Recaching.guarded(DeltaWrite.guarded(session, JdbcAppend.putIn(session, command))));
    }

    /** The table whose statistics a command shows. */
    private static Optional<Table> described(SparkPlan command) {
        if (command instanceof DescribeTableExec describe && describe.isExtended()) {
            return Optional.of(describe.table());
        }
        return command instanceof DescribeColumnExec describe && describe.isExtended()
                ? Optional.of(describe.table())
                : Optional.empty();
    }

    private static boolean isCommand(SparkPlan plan) {
        return plan instanceof DataWritingCommandExec
                || plan instanceof ExecutedCommandExec
                || plan instanceof V2CommandExec;
    }
}
