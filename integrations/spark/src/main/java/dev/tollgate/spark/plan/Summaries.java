package dev.tollgate.spark.plan;

import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.ExprId;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.NamedExpression;
import org.apache.spark.sql.catalyst.expressions.OuterReference;
import org.apache.spark.sql.catalyst.expressions.SessionWindow;
import org.apache.spark.sql.catalyst.expressions.UnsafeRow;
import org.apache.spark.sql.catalyst.expressions.aggregate.AggregateExpression;
import org.apache.spark.sql.catalyst.expressions.aggregate.Average;
import org.apache.spark.sql.catalyst.expressions.aggregate.CentralMomentAgg;
import org.apache.spark.sql.catalyst.expressions.aggregate.Count;
import org.apache.spark.sql.catalyst.expressions.aggregate.Covariance;
import org.apache.spark.sql.catalyst.expressions.aggregate.Final$;
import org.apache.spark.sql.catalyst.expressions.aggregate.First;
import org.apache.spark.sql.catalyst.expressions.aggregate.HyperLogLogPlusPlus;
import org.apache.spark.sql.catalyst.expressions.aggregate.ImperativeAggregate;
import org.apache.spark.sql.catalyst.expressions.aggregate.Max;
import org.apache.spark.sql.catalyst.expressions.aggregate.Min;
import org.apache.spark.sql.catalyst.expressions.aggregate.PearsonCorrelation;
import org.apache.spark.sql.catalyst.expressions.aggregate.Sum;
import org.apache.spark.sql.catalyst.plans.logical.Aggregate;
import org.apache.spark.sql.catalyst.plans.logical.Expand;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.aggregate.BaseAggregateExec;
import org.apache.spark.sql.execution.columnar.InMemoryRelation;
import org.apache.spark.sql.types.DecimalType;

/**
 * Finds the steps whose rows may leave a folder that has {@code aggregatesMayLeave}. Group keys leave with them, so they
 * must be keys that the statement names. Spark adds others, which hold the rows' own values: the argument of a DISTINCT
 * function, the columns that correlate a subquery, and every column of an EXCEPT ALL or INTERSECT ALL.
 */
public final class Summaries {
    /** These keep a few numbers for a group. Others, such as collect_list and percentile, keep its values. */
    private static final List<Class<?>> FUNCTIONS = List.of(
            Count.class,
            Sum.class,
            Average.class,
            Min.class,
            Max.class,
            CentralMomentAgg.class,
            Covariance.class,
            PearsonCorrelation.class,
            HyperLogLogPlusPlus.class);

    /** The calls whose keys their statement names. The optimizer keeps a call's ID, and the plans keep it from being dropped here. */
    private static final Set<ExprId> WRITTEN =
            Collections.synchronizedSet(Collections.newSetFromMap(new WeakHashMap<>()));

    private Summaries() {}

    /** For each plan, before it is optimized. */
    public static void noteWritten(LogicalPlan plan) {
        if (plan instanceof Aggregate aggregate && !isCorrelated(aggregate)) {
            calls(aggregate).forEach(call -> WRITTEN.add(call.resultId()));
        }
        Scala.list(plan.children()).forEach(Summaries::noteWritten);
        Scala.list(plan.subqueries()).forEach(Summaries::noteWritten);
    }

    /** Whether its rows are named group keys and summaries alone. Those of a SELECT DISTINCT are the input's own. */
    static boolean areMadeBy(SparkPlan step) {
        if (!(Steps.isKnown(step)
                && step instanceof BaseAggregateExec part
                && step.logicalLink().isDefined()
                && step.logicalLink().get() instanceof Aggregate whole
                && part.groupingExpressions().size()
                        == whole.groupingExpressions().size()
                && !findsDistinctValues(whole)
                && !hasUnmergedSessions(part, whole)
                && !picksGatheredValues(whole))) {
            return false;
        }
        boolean passesSummariesOn = whole.child() instanceof Aggregate below
                && findsDistinctValues(below)
                && calls(below).allMatch(Summaries::isSummary);
        List<AggregateExpression> calls = calls(whole)
                .filter(call -> !(passesSummariesOn && call.aggregateFunction() instanceof First && !isWritten(call)))
                .toList();
        return !calls.isEmpty()
                && calls.stream().allMatch(Summaries::isSummary)
                && (part.groupingExpressions().isEmpty() || calls.stream().allMatch(Summaries::isWritten));
    }

    /**
     * Spark turns an aggregate with several DISTINCT arguments into two. The lower groups by them and by a number called gid,
     * and computes the other calls, which the upper passes on with {@code first}.
     */
    private static boolean findsDistinctValues(Aggregate aggregate) {
        return Scala.list(aggregate.groupingExpressions()).stream()
                .anyMatch(key -> key instanceof Attribute column
                        && column.name().equals("gid")
                        && !column.nullable()
                        && aggregate.exists(step ->
                                step instanceof Expand && step.outputSet().contains(column)));
    }

    /** Until the last step, a session's key is each row's own time. */
    private static boolean hasUnmergedSessions(BaseAggregateExec part, Aggregate whole) {
        return whole.groupingExpressions()
                        .exists(key -> key instanceof NamedExpression named
                                && named.metadata().contains(SessionWindow.marker()))
                && !part.aggregateExpressions().exists(call -> call.mode().equals(Final$.MODULE$));
    }

    /** The greatest of some lists, or of texts that were made from them, holds many rows. So does such a group key. */
    private static boolean picksGatheredValues(Aggregate whole) {
        return Stream.concat(calls(whole), Scala.list(whole.groupingExpressions()).stream())
                        .map(Expression::dataType)
                        .anyMatch(type -> !UnsafeRow.isFixedLength(type) && !(type instanceof DecimalType))
                && gathersValues(whole);
    }

    private static boolean gathersValues(LogicalPlan plan) {
        return calls(plan)
                        .anyMatch(call -> call.aggregateFunction() instanceof ImperativeAggregate
                                && !UnsafeRow.isFixedLength(call.dataType()))
                || (plan instanceof InMemoryRelation cached
                        && gathersValues(cached.cacheBuilder().logicalPlan()))
                || plan.children().exists(Summaries::gathersValues)
                || plan.subqueries().exists(Summaries::gathersValues);
    }

    private static boolean isCorrelated(LogicalPlan plan) {
        return Scala.list(plan.expressions()).stream().flatMap(Plans::parts).anyMatch(OuterReference.class::isInstance)
                || Scala.list(plan.children()).stream().anyMatch(Summaries::isCorrelated);
    }

    private static Stream<AggregateExpression> calls(LogicalPlan step) {
        return Scala.list(step.expressions()).stream()
                .flatMap(Plans::parts)
                .filter(AggregateExpression.class::isInstance)
                .map(AggregateExpression.class::cast);
    }

    private static boolean isSummary(AggregateExpression call) {
        return FUNCTIONS.stream().anyMatch(kind -> kind.isInstance(call.aggregateFunction()));
    }

    private static boolean isWritten(AggregateExpression call) {
        return WRITTEN.contains(call.resultId());
    }
}
