package dev.tollgate.spark.plan;

import dev.tollgate.spark.PlacementException;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.InputFileBlockLength;
import org.apache.spark.sql.catalyst.expressions.InputFileBlockStart;
import org.apache.spark.sql.catalyst.expressions.InputFileName;
import org.apache.spark.sql.catalyst.optimizer.BuildRight$;
import org.apache.spark.sql.catalyst.plans.FullOuter$;
import org.apache.spark.sql.catalyst.plans.InnerLike;
import org.apache.spark.sql.catalyst.plans.RightOuter$;
import org.apache.spark.sql.catalyst.plans.physical.BroadcastDistribution;
import org.apache.spark.sql.catalyst.plans.physical.RangePartitioning;
import org.apache.spark.sql.catalyst.plans.physical.UnspecifiedDistribution$;
import org.apache.spark.sql.execution.AppendColumnsExec;
import org.apache.spark.sql.execution.AppendColumnsWithObjectExec;
import org.apache.spark.sql.execution.CoGroupExec;
import org.apache.spark.sql.execution.CoalesceExec;
import org.apache.spark.sql.execution.CollectLimitExec;
import org.apache.spark.sql.execution.CollectMetricsExec;
import org.apache.spark.sql.execution.CollectTailExec;
import org.apache.spark.sql.execution.CommandResultExec;
import org.apache.spark.sql.execution.DeserializeToObjectExec;
import org.apache.spark.sql.execution.EmptyRelationExec;
import org.apache.spark.sql.execution.ExecSubqueryExpression;
import org.apache.spark.sql.execution.ExpandExec;
import org.apache.spark.sql.execution.ExternalRDDScanExec;
import org.apache.spark.sql.execution.FileSourceScanExec;
import org.apache.spark.sql.execution.FilterExec;
import org.apache.spark.sql.execution.GenerateExec;
import org.apache.spark.sql.execution.GlobalLimitExec;
import org.apache.spark.sql.execution.LocalLimitExec;
import org.apache.spark.sql.execution.LocalTableScanExec;
import org.apache.spark.sql.execution.MapElementsExec;
import org.apache.spark.sql.execution.MapGroupsExec;
import org.apache.spark.sql.execution.ProjectExec;
import org.apache.spark.sql.execution.RDDScanExec;
import org.apache.spark.sql.execution.RangeExec;
import org.apache.spark.sql.execution.SampleExec;
import org.apache.spark.sql.execution.SerializeFromObjectExec;
import org.apache.spark.sql.execution.SortExec;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.TakeOrderedAndProjectExec;
import org.apache.spark.sql.execution.UnionExec;
import org.apache.spark.sql.execution.aggregate.HashAggregateExec;
import org.apache.spark.sql.execution.aggregate.ObjectHashAggregateExec;
import org.apache.spark.sql.execution.aggregate.SortAggregateExec;
import org.apache.spark.sql.execution.columnar.InMemoryTableScanExec;
import org.apache.spark.sql.execution.exchange.BroadcastExchangeExec;
import org.apache.spark.sql.execution.exchange.ShuffleExchangeExec;
import org.apache.spark.sql.execution.joins.BroadcastHashJoinExec;
import org.apache.spark.sql.execution.joins.BroadcastNestedLoopJoinExec;
import org.apache.spark.sql.execution.joins.CartesianProductExec;
import org.apache.spark.sql.execution.joins.ShuffledHashJoinExec;
import org.apache.spark.sql.execution.joins.SortMergeJoinExec;
import org.apache.spark.sql.execution.python.ArrowEvalPythonExec;
import org.apache.spark.sql.execution.python.BatchEvalPythonExec;
import org.apache.spark.sql.execution.window.WindowExec;
import org.apache.spark.sql.execution.window.WindowGroupLimitExec;
import org.apache.spark.sql.types.ObjectType;

/**
 * What is known about each kind of step in a plan. One that is in no list here runs at the driver's site, on the very
 * partitions that plain Spark would give it. A source that is in none is refused.
 */
public final class Steps {
    /** What a step's result depends on, besides its input's rows. Each includes those before it. */
    enum Need {
        ROWS,
        /** Which partition each row is in, and its place there. */
        PARTITIONS,
        /** The file that its task is reading. */
        FILE;

        Need and(Need other) {
            return compareTo(other) >= 0 ? this : other;
        }
    }

    /** These may run on each shard by itself, unless they ask for a shuffle. */
    private static final Set<Class<?>> ON_EACH_SHARD = Set.of(
            FilterExec.class,
            ProjectExec.class,
            ExpandExec.class,
            GenerateExec.class,
            LocalLimitExec.class,
            SortExec.class,
            WindowGroupLimitExec.class,
            HashAggregateExec.class,
            ObjectHashAggregateExec.class,
            SortAggregateExec.class,
            BroadcastHashJoinExec.class,
            BroadcastNestedLoopJoinExec.class);

    /** Those of them that make each row's output from that row alone, in order. */
    private static final Set<Class<?>> ROW_BY_ROW = Set.of(
            FilterExec.class,
            ProjectExec.class,
            ExpandExec.class,
            GenerateExec.class,
            BroadcastHashJoinExec.class,
            BroadcastNestedLoopJoinExec.class);

    /** These may run at any site that has all their input. */
    private static final Set<Class<?>> AT_ANY_SITE = Set.of(
            FileSourceScanExec.class,
            RangeExec.class,
            ShuffleExchangeExec.class,
            BroadcastExchangeExec.class,
            SortMergeJoinExec.class,
            ShuffledHashJoinExec.class,
            CartesianProductExec.class,
            WindowExec.class,
            UnionExec.class,
            CoalesceExec.class,
            SampleExec.class,
            RenumberedExec.class,
            GlobalLimitExec.class,
            CollectLimitExec.class,
            CollectTailExec.class,
            TakeOrderedAndProjectExec.class,
            DeserializeToObjectExec.class,
            SerializeFromObjectExec.class,
            MapElementsExec.class,
            AppendColumnsExec.class,
            AppendColumnsWithObjectExec.class,
            MapGroupsExec.class,
            CoGroupExec.class,
            BatchEvalPythonExec.class,
            ArrowEvalPythonExec.class);

    /** These get rows from the driver, or send it some. */
    private static final Set<Class<?>> BESIDE_THE_DRIVER = Set.of(
            LocalTableScanExec.class,
            CommandResultExec.class,
            EmptyRelationExec.class,
            InMemoryTableScanExec.class,
            RDDScanExec.class,
            ExternalRDDScanExec.class,
            CollectMetricsExec.class);

    private static final Set<Class<?>> KNOWN = Stream.of(
                    ON_EACH_SHARD, AT_ANY_SITE, BESIDE_THE_DRIVER, Set.<Class<?>>of(WriteExec.class))
            .flatMap(Set::stream)
            .collect(Collectors.toSet());

    private Steps() {}

    static boolean isKnown(SparkPlan step) {
        return KNOWN.contains(step.getClass());
    }

    /** Objects cannot be written to a file of rows. */
    public static boolean holdsObjects(SparkPlan step) {
        return Scala.list(step.output()).stream().anyMatch(column -> column.dataType() instanceof ObjectType);
    }

    /**
     * A bucket mixes the files of several folders, which are read apart, so a sample or an RDD would get other partitions than in
     * plain Spark. Spark uses buckets to save a shuffle, and to leave out files for a filter. It decides the second only as it runs.
     */
    public static void checkNoBuckets(SparkPlan step) {
        if (step instanceof FileSourceScanExec scan
                && (scan.bucketedScan()
                        || (scan.optionalBucketSet().isDefined()
                                && scan.relation()
                                        .sparkSession()
                                        .sessionState()
                                        .conf()
                                        .bucketingEnabled()))) {
            throw new PlacementException(
                    "Tollgate cannot read " + scan.tableIdentifier().fold(() -> "a table", Object::toString)
                            + " bucket by bucket, as Spark would for this query. Set spark.sql.sources.bucketing.enabled=false,"
                            + " and make the query or DataFrame again.");
        }
    }

    static void check(SparkPlan step) {
        checkNoBuckets(step);
        boolean unknownSource = step instanceof FileSourceScanExec scan
                ? scan.stream().isDefined()
                : step.children().isEmpty() && !isKnown(step);
        if (unknownSource) {
            throw unknownSource(step.nodeName());
        }
        if (Plans.expressions(step).anyMatch(ExecSubqueryExpression.class::isInstance)) {
            throw new PlacementException("Tollgate cannot place the IN subquery of "
                    + step.nodeName().strip() + ". Write it as a join.");
        }
    }

    static PlacementException unknownSource(String name) {
        return new PlacementException("Tollgate cannot tell where the data of " + name.strip()
                + " is kept, so it cannot place the query. It places batch queries over tables of files.");
    }

    static Need need(SparkPlan step) {
        if (!isRandom(step)) {
            return isKnown(step) ? Need.ROWS : Need.PARTITIONS;
        }
        return Plans.expressions(step)
                        .anyMatch(expression -> expression instanceof InputFileName
                                || expression instanceof InputFileBlockStart
                                || expression instanceof InputFileBlockLength)
                ? Need.FILE
                : Need.PARTITIONS;
    }

    static boolean isRandom(SparkPlan step) {
        return step instanceof SampleExec || !step.expressions().forall(Expression::deterministic);
    }

    /** Whether it would give the same rows if it ran again. An RDD is the application's own code. */
    static boolean isRepeatable(SparkPlan step) {
        boolean ownCode = step instanceof ExternalRDDScanExec
                || (step instanceof RDDScanExec && !step.output().isEmpty());
        return need(step) == Need.ROWS && !ownCode;
    }

    static boolean runsOnEachShard(SparkPlan step) {
        return ON_EACH_SHARD.contains(step.getClass())
                && need(step) == Need.ROWS
                && Scala.list(step.requiredChildDistribution()).stream()
                        .allMatch(wanted ->
                                wanted instanceof UnspecifiedDistribution$ || wanted instanceof BroadcastDistribution)
                && !mayStartJobs(step);
    }

    static boolean goesRowByRow(SparkPlan step) {
        return ROW_BY_ROW.contains(step.getClass());
    }

    /** A sort's shuffle sends the driver a sample of its keys. */
    static boolean runsAtAnySite(SparkPlan step) {
        return (ON_EACH_SHARD.contains(step.getClass()) || AT_ANY_SITE.contains(step.getClass()))
                && !(step instanceof ShuffleExchangeExec && step.outputPartitioning() instanceof RangePartitioning)
                && !mayStartJobs(step);
    }

    static boolean joinsLargeTables(SparkPlan step) {
        return step instanceof SortMergeJoinExec
                || step instanceof ShuffledHashJoinExec
                || step instanceof CartesianProductExec;
    }

    /** Whether it may read its input by a job of its own. */
    public static boolean mayStartJobs(SparkPlan step) {
        return !isKnown(step) || (step instanceof BroadcastNestedLoopJoinExec join && needsAllStreamedRows(join));
    }

    /** Such a join finds the broadcast rows that matched by a job of its own, and the driver then reads them. */
    private static boolean needsAllStreamedRows(BroadcastNestedLoopJoinExec join) {
        return !(join.joinType() instanceof InnerLike)
                && (!(join.buildSide() instanceof BuildRight$)
                        || join.joinType() instanceof FullOuter$
                        || join.joinType() instanceof RightOuter$);
    }
}
