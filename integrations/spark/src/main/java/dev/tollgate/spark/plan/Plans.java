package dev.tollgate.spark.plan;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.spark.sql.catalyst.expressions.AttributeReference;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.execution.ExecSubqueryExpression;
import org.apache.spark.sql.execution.FileSourceScanExec;
import org.apache.spark.sql.execution.ScalarSubquery;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.columnar.InMemoryTableScanExec;
import scala.runtime.AbstractPartialFunction;

/** Walks and rebuilds Spark's plans. */
public final class Plans {
    private Plans() {}

    public static List<SparkPlan> children(SparkPlan plan) {
        return Scala.list(plan.children());
    }

    public static Stream<SparkPlan> nodes(SparkPlan plan) {
        return Stream.concat(Stream.of(plan), children(plan).stream().flatMap(Plans::nodes));
    }

    public static SparkPlan mapChildren(SparkPlan plan, UnaryOperator<SparkPlan> change) {
        return plan.withNewChildren(
                Scala.seq(children(plan).stream().map(change).toList()));
    }

    /** The step's own expressions, and all their parts. */
    static Stream<Expression> expressions(SparkPlan step) {
        return Scala.list(step.expressions()).stream().flatMap(Plans::parts);
    }

    /** The plan with a value for each scalar subquery. */
    public static SparkPlan replaceSubqueries(SparkPlan plan, Function<ScalarSubquery, Literal> value) {
        nodes(plan).forEach(Scan::shareFilesWithCopies);
        return withConstantsInFileScans(replace(
                withoutSubqueriesInCacheScans(plan),
                ScalarSubquery.class,
                subquery -> new SubqueryValue(value.apply(subquery))));
    }

    /** A scan skips folders and parts of files only by constants. Spark too gives it a subquery's value as one. */
    private static SparkPlan withConstantsInFileScans(SparkPlan plan) {
        return plan instanceof FileSourceScanExec
                ? replace(plan, SubqueryValue.class, value -> value.literal)
                : mapChildren(plan, Plans::withConstantsInFileScans);
    }

    private static <T> SparkPlan replace(SparkPlan plan, Class<T> kind, Function<T, Expression> change) {
        return plan.transformAllExpressions(new AbstractPartialFunction<>() {
            @Override
            public boolean isDefinedAt(Expression expression) {
                return kind.isInstance(expression);
            }

            @Override
            public Expression apply(Expression expression) {
                return change.apply(kind.cast(expression));
            }
        });
    }

    /**
     * A cache's scan skips batches by comparing constants with their least and greatest values, which is wrong for a NULL
     * or a NaN. Spark never gives it a subquery's value. The filter above the scan has the same predicates.
     */
    private static SparkPlan withoutSubqueriesInCacheScans(SparkPlan plan) {
        if (plan instanceof InMemoryTableScanExec scan) {
            List<Expression> kept = Scala.list(scan.predicates()).stream()
                    .filter(predicate -> parts(predicate).noneMatch(ExecSubqueryExpression.class::isInstance))
                    .toList();
            return new InMemoryTableScanExec(scan.attributes(), Scala.seq(kept), scan.relation());
        }
        return mapChildren(plan, Plans::withoutSubqueriesInCacheScans);
    }

    /** With the default file system and folder filled in, as Spark takes a path that a user gave. */
    public static Path qualified(Path path, Configuration conf) {
        try {
            return path.getFileSystem(conf).makeQualified(path);
        } catch (IOException fault) {
            throw new UncheckedIOException(fault);
        }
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

    static Stream<Expression> parts(Expression expression) {
        return Stream.concat(
                Stream.of(expression),
                Scala.list(expression.children()).stream().flatMap(Plans::parts));
    }
}
