package dev.tollgate.spark.rows;

import static java.util.Objects.requireNonNull;

import dev.tollgate.spark.plan.Layout;
import dev.tollgate.spark.plan.Leaf;
import java.io.Serializable;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.SortOrder;
import org.apache.spark.sql.catalyst.plans.physical.Partitioning;
import org.apache.spark.sql.execution.SparkPlan;
import scala.collection.immutable.Seq;

/** Stands for a step whose rows are at hand as an RDD. */
public final class RowsExec extends Leaf<RowsExec.Rows> {
    private static final long serialVersionUID = 1;

    /** Its parent's tasks carry the plan, and have no use for a second copy of the RDD. */
    public static final class Rows implements Serializable {
        private static final long serialVersionUID = 1;

        private final transient RDD<InternalRow> rdd;
        private final Layout layout;

        private Rows(RDD<InternalRow> rdd, Layout layout) {
            this.rdd = rdd;
            this.layout = layout;
        }

        @Override
        public String toString() {
            return "from Tollgate";
        }
    }

    public RowsExec(Rows rows) {
        super(rows);
    }

    /** The RDD has the step's own partitions, each in its order. */
    public static SparkPlan of(SparkPlan step, RDD<InternalRow> rdd) {
        return new RowsExec(new Rows(rdd, Layout.of(step)));
    }

    /** The RDD has the step's rows in other partitions. */
    public static SparkPlan regrouped(SparkPlan step, RDD<InternalRow> rdd) {
        return new RowsExec(new Rows(rdd, Layout.regrouped(step)));
    }

    @Override
    public Seq<Attribute> output() {
        return value.layout.columns();
    }

    @Override
    public Partitioning outputPartitioning() {
        return value.layout.partitioning();
    }

    @Override
    public Seq<SortOrder> outputOrdering() {
        return value.layout.ordering();
    }

    @Override
    public RDD<InternalRow> doExecute() {
        return requireNonNull(value.rdd);
    }
}
