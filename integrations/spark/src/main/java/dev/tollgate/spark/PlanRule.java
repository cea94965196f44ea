package dev.tollgate.spark;

import java.util.List;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.execution.CommandResultExec;
import org.apache.spark.sql.execution.LocalTableScanExec;
import org.apache.spark.sql.execution.SortExec;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.command.DataWritingCommandExec;
import org.apache.spark.sql.execution.command.ExecutedCommandExec;
import org.apache.spark.sql.execution.datasources.InsertIntoHadoopFsRelationCommand;
import org.apache.spark.sql.execution.datasources.WriteFilesExec;
import org.apache.spark.sql.execution.datasources.v2.V2CommandExec;
import org.apache.spark.sql.types.ObjectType;

/** Puts all of a plan that reads or computes rows inside a {@link PlacedExec}. */
final class PlanRule extends Rule<SparkPlan> {
    private final SparkSession session;

    PlanRule(SparkSession session) {
        this.session = session;
    }

    @Override
    public SparkPlan apply(SparkPlan plan) {
        if (plan instanceof DataWritingCommandExec write) {
            checkDestination(write);
            return Plans.mapChildren(write, this::apply);
        }
        if (plan instanceof V2CommandExec && !plan.children().isEmpty()) {
            throw unknownDestination(plan.nodeName());
        }
        if (plan instanceof WriteFilesExec || holdsObjects(plan)) {
            if (plan.children().size() > 1) {
                throw new PlacementException("Tollgate cannot place " + plan.nodeName() + " as a query's last step.");
            }
            return Plans.mapChildren(plan, child -> holdsObjects(child) ? apply(child) : placedInOrder(child));
        }
        return needsNoExecutor(plan) ? plan : new PlacedExec(new PlacedExec.Inner(plan));
    }

    /** Placing joins partitions end to end, so a parent that relies on their order needs a new sort. */
    private static SparkPlan placedInOrder(SparkPlan plan) {
        SparkPlan unsorted = plan instanceof SortExec sort && !sort.global() ? sort.child() : plan;
        SparkPlan placed = new PlacedExec(new PlacedExec.Inner(unsorted));
        return plan.outputOrdering().isEmpty() ? placed : new SortExec(plan.outputOrdering(), false, placed, 0);
    }

    /** Objects cannot be written to a file of rows. */
    private static boolean holdsObjects(SparkPlan plan) {
        return Scala.list(plan.output()).stream().anyMatch(column -> column.dataType() instanceof ObjectType);
    }

    /** A command that reads rows does so by a query of its own. */
    private static boolean needsNoExecutor(SparkPlan plan) {
        return plan instanceof ExecutedCommandExec
                || plan instanceof V2CommandExec
                || plan instanceof CommandResultExec
                || plan instanceof LocalTableScanExec;
    }

    private void checkDestination(DataWritingCommandExec write) {
        if (!(write.cmd() instanceof InsertIntoHadoopFsRelationCommand insert)) {
            throw unknownDestination(write.nodeName());
        }
        Settings settings = Application.of(session).settings;
        for (Settings.Folder folder : settings.foldersOfTable(insert.outputPath())) {
            if (!folder.sites().equals(List.of(settings.home()))) {
                throw new PlacementException(folder.path() + " is kept at " + folder.sites()
                        + ", and this driver writes only to folders that are kept at " + settings.home() + " alone.");
            }
        }
    }

    private static PlacementException unknownDestination(String step) {
        return new PlacementException("Tollgate cannot tell where " + step + " writes. Write to a table of files.");
    }
}
