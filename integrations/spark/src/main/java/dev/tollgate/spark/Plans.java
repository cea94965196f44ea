package dev.tollgate.spark;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.AttributeReference;
import org.apache.spark.sql.catalyst.expressions.ExprId;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.execution.ApplyColumnarRulesAndInsertTransitions;
import org.apache.spark.sql.execution.CollapseCodegenStages;
import org.apache.spark.sql.execution.FileSourceScanExec;
import org.apache.spark.sql.execution.RDDScanExec;
import org.apache.spark.sql.execution.ScalarSubquery;
import org.apache.spark.sql.execution.SparkPlan;
import scala.Option;
import scala.runtime.AbstractPartialFunction;

/** Walks and rebuilds Spark's plans. */
final class Plans {
    private Plans() {}

    static List<SparkPlan> children(SparkPlan plan) {
        return Scala.list(plan.children());
    }

    static Stream<SparkPlan> nodes(SparkPlan plan) {
        return Stream.concat(Stream.of(plan), children(plan).stream().flatMap(Plans::nodes));
    }

    static SparkPlan mapChildren(SparkPlan plan, UnaryOperator<SparkPlan> change) {
        return plan.withNewChildren(
                Scala.seq(children(plan).stream().map(change).toList()));
    }

    /** Takes the last steps of Spark's own preparation, which a plan inside a {@link PlacedExec} has missed. */
    static SparkPlan compile(SparkPlan plan) {
        return new CollapseCodegenStages(new AtomicInteger())
                .apply(new ApplyColumnarRulesAndInsertTransitions(Scala.seq(List.of()), false).apply(plan));
    }

    /** A leaf with these rows, which stands for {@code plan} in its parent. */
    static SparkPlan leaf(SparkPlan plan, RDD<InternalRow> rows) {
        return new RDDScanExec(
                plan.output(), rows, "Tollgate", plan.outputPartitioning(), plan.outputOrdering(), Option.empty());
    }

    /** Runs each scalar subquery, as a query of its own, and puts its value in its place. */
    static SparkPlan withSubqueryValues(SparkPlan plan) {
        Map<ExprId, Literal> values = new HashMap<>();
        return plan.transformAllExpressions(new AbstractPartialFunction<>() {
            @Override
            public boolean isDefinedAt(Expression expression) {
                return expression instanceof ScalarSubquery;
            }

            @Override
            public Expression apply(Expression expression) {
                ScalarSubquery subquery = (ScalarSubquery) expression;
                return values.computeIfAbsent(subquery.exprId(), id -> {
                    subquery.updateResult();
                    return subquery.toLiteral();
                });
            }
        });
    }

    /** The same for two plans that differ only in their constants. */
    static String shape(SparkPlan plan) {
        String source = plan instanceof FileSourceScanExec scan
                // A pruned table's paths are its partitions', which depend on the constants.
                ? scan.tableIdentifier().isDefined()
                        ? scan.tableIdentifier().toString()
                        : scan.relation().location().rootPaths().headOption().toString()
                : "";
        return plan.nodeName()
                + source
                + Scala.list(plan.expressions()).stream().map(Plans::shape).toList()
                + children(plan).stream().map(Plans::shape).toList();
    }

    private static String shape(Expression expression) {
        if (expression instanceof AttributeReference column) {
            return column.name();
        }
        return expression.nodeName()
                + Scala.list(expression.children()).stream()
                        .map(Plans::shape)
                        .distinct()
                        .toList();
    }
}
