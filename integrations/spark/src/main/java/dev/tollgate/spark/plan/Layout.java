package dev.tollgate.spark.plan;

import static java.util.Objects.requireNonNullElse;

import java.io.Serializable;
import java.util.List;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.SortOrder;
import org.apache.spark.sql.catalyst.plans.physical.Partitioning;
import org.apache.spark.sql.catalyst.plans.physical.UnknownPartitioning;
import org.apache.spark.sql.execution.SparkPlan;
import org.jspecify.annotations.Nullable;
import scala.collection.immutable.Seq;

/** What a step promises about its rows. Tasks get only the columns, since Spark builds the rest of lists that cannot be sent. */
public final class Layout implements Serializable {
    private static final long serialVersionUID = 1;

    private final Seq<Attribute> columns;
    private final transient @Nullable Partitioning partitioning;
    private final transient @Nullable Seq<SortOrder> ordering;

    private Layout(Seq<Attribute> columns, @Nullable Partitioning partitioning, @Nullable Seq<SortOrder> ordering) {
        this.columns = columns;
        this.partitioning = partitioning;
        this.ordering = ordering;
    }

    /** For rows in the step's own partitions, each in its order. */
    public static Layout of(SparkPlan step) {
        return new Layout(step.output(), step.outputPartitioning(), step.outputOrdering());
    }

    /** For the step's rows in other partitions. */
    public static Layout regrouped(SparkPlan step) {
        return new Layout(step.output(), null, null);
    }

    public Seq<Attribute> columns() {
        return columns;
    }

    public Partitioning partitioning() {
        return requireNonNullElse(partitioning, new UnknownPartitioning(0));
    }

    public Seq<SortOrder> ordering() {
        return requireNonNullElse(ordering, Scala.seq(List.of()));
    }
}
