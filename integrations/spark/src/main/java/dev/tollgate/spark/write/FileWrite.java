package dev.tollgate.spark.write;

import dev.tollgate.spark.PlacementException;
import dev.tollgate.spark.executors.Executors;
import dev.tollgate.spark.executors.PinnedRdd;
import dev.tollgate.spark.plan.Plans;
import dev.tollgate.spark.plan.Residency;
import dev.tollgate.spark.plan.Scala;
import dev.tollgate.spark.rows.RowsExec;
import dev.tollgate.spark.run.HomeLease;
import dev.tollgate.spark.run.PlacedExec;
import dev.tollgate.spark.run.Statement;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.PlanExpression;
import org.apache.spark.sql.catalyst.expressions.SortOrder;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.RebalancePartitions;
import org.apache.spark.sql.catalyst.plans.logical.RepartitionOperation;
import org.apache.spark.sql.catalyst.plans.logical.Sort;
import org.apache.spark.sql.catalyst.trees.TreeNodeTag;
import org.apache.spark.sql.execution.ExternalRDD;
import org.apache.spark.sql.execution.LogicalRDD;
import org.apache.spark.sql.execution.SortExec;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.columnar.InMemoryRelation;
import org.apache.spark.sql.execution.command.DataWritingCommandExec;
import org.apache.spark.sql.execution.datasources.InsertIntoHadoopFsRelationCommand;
import org.apache.spark.sql.execution.datasources.V1WritesUtils;
import org.apache.spark.sql.execution.datasources.WriteFiles;
import org.apache.spark.sql.execution.datasources.WriteFilesExec;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import scala.collection.immutable.Seq;

/**
 * A write to a table of files. Spark's command deletes before it asks for rows, so it starts only once all of them are at
 * the driver's site, and its own tasks are admitted.
 */
public record FileWrite(InsertIntoHadoopFsRelationCommand insert, Destinations destinations)
        implements GuardedExec.Guard {
    private static final Logger LOG = LoggerFactory.getLogger(FileWrite.class);
    private static final Duration BETWEEN_ASKS = Duration.ofSeconds(5);
    private static final TreeNodeTag<Boolean> SORTED = new TreeNodeTag<>("tollgate.sorted");

    /** Before the plan is optimized, since Spark drops a query's sort in favor of the writer's own. */
    public static void noteSort(LogicalPlan plan) {
        if (plan instanceof InsertIntoHadoopFsRelationCommand && plan.exists(Sort.class::isInstance)) {
            plan.setTagValue(SORTED, true);
        }
    }

    public static SparkPlan guarded(DataWritingCommandExec write, Destinations destinations) {
        FileWrite guard = new FileWrite((InsertIntoHadoopFsRelationCommand) write.cmd(), destinations);
        return new GuardedExec(guard, Plans.mapChildren(write, guard::placed));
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
            Consumer<Residency> check = rows -> destinations.check(insert, rows);
            Statement.Result result = statement.runToWrite(query.plan(), keepsLayout(query.plan()), check);
            boolean deletesFirst = destinations.deletesFirst(insert);
            Executors.Pins pins = statement.application.executors.pins();
            String home = statement.application.settings.home();
            HomeLease lease = statement.reserveFor(result);
            while (true) {
                int tasks = keepsLayout(query.plan()) ? Integer.MAX_VALUE : lease.cores;
                try {
                    return lease.run(() -> withRows(
                                    write, new PinnedRdd<>(statement.rdd(result), pins.pin(home, tasks)))
                            .executeCollect());
                } catch (Exception fault) {
                    // Plain Spark would have gone on, and to give up would leave the table empty.
                    if (!deletesFirst || !(lease.wasStopped() || pins.lostAny())) {
                        throw fault;
                    }
                    lease = reserveAgain(statement, result);
                }
            }
        }
    }

    /** Only the statement's cancellation ends this wait. */
    private HomeLease reserveAgain(Statement statement, Statement.Result result) {
        while (true) {
            try {
                return statement.reserveFor(result);
            } catch (PlacementException refusal) {
                LOG.warn("The overwrite of {} waits to start again: {}", insert.outputPath(), refusal.getMessage());
                statement.pause(BETWEEN_ASKS);
            }
        }
    }

    /**
     * Whether the query may have chosen its partitions or their order, so that each needs a file of its own. Otherwise they
     * are joined, as adaptive execution would join them. An order with a subquery is kept too, since a new sort would have
     * that admitted only after the command has deleted.
     */
    private boolean keepsLayout(SparkPlan plan) {
        return hasChosenLayout() || plan.outputOrdering().exists(key -> key.exists(PlanExpression.class::isInstance));
    }

    /** Whether its query sorts or repartitions, or reads a cache or an RDD. */
    private boolean hasChosenLayout() {
        if (insert.getTagValue(SORTED).isDefined()) {
            return true;
        }
        LogicalPlan query = insert.query() instanceof WriteFiles files ? files.child() : insert.query();
        // The writer adds a sort of its own, by just the columns that it needs.
        LogicalPlan rows = query instanceof Sort sort
                        && !sort.global()
                        && sort.order().size() == insert.requiredOrdering().size()
                ? sort.child()
                : query;
        return rows.exists(step -> step instanceof Sort
                || step instanceof RepartitionOperation
                || step instanceof RebalancePartitions
                || step instanceof InMemoryRelation
                || step instanceof LogicalRDD
                || step instanceof ExternalRDD);
    }

    /** A task that gets several partitions end to end needs a new sort, since a write relies on their order. */
    SparkPlan placed(SparkPlan plan) {
        if (plan instanceof WriteFilesExec) {
            return Plans.mapChildren(plan, rows -> placed(rows, orderForWriter(rows)));
        }
        // Without that step, Spark's command adds the sort that it needs.
        return placed(plan, plan.outputOrdering());
    }

    /** The plan's own order may not do, since Spark drops the sort of partitions that have one row each. */
    private Seq<SortOrder> orderForWriter(SparkPlan rows) {
        List<SortOrder> required = Scala.list(insert.requiredOrdering());
        Seq<Expression> keys = Scala.seq(required.stream().map(SortOrder::child).toList());
        return V1WritesUtils.isOrderingMatched(keys, rows.outputOrdering())
                ? rows.outputOrdering()
                : Scala.seq(Stream.concat(required.stream(), Scala.list(rows.outputOrdering()).stream())
                        .toList());
    }

    private SparkPlan placed(SparkPlan plan, Seq<SortOrder> order) {
        if (keepsLayout(plan)) {
            return PlacedExec.of(plan);
        }
        SparkPlan placed = PlacedExec.regrouped(plan instanceof SortExec sort && !sort.global() ? sort.child() : plan);
        return order.isEmpty() ? placed : new SortExec(order, false, placed, 0);
    }

    static SparkPlan withRows(SparkPlan step, RDD<InternalRow> rows) {
        return step instanceof PlacedExec
                ? RowsExec.of(step, rows)
                : Plans.mapChildren(step, child -> withRows(child, rows));
    }
}
