package dev.tollgate.spark.plan;

import java.util.List;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.types.DataTypeUtils;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.StructType;
import scala.collection.immutable.IndexedSeq;
import scala.collection.immutable.Seq;

/**
 * The last step of a write to a table that commits atomically. It writes data files at the table's site, and its own rows
 * describe them. No reader sees a file before the commit, so it can be stopped or run again, like any other step.
 */
public final class WriteExec extends SparkPlan {
    private static final long serialVersionUID = 1;

    private static final Seq<Attribute> OUTPUT =
            Scala.seq(Scala.list(DataTypeUtils.toAttributes(new StructType().add("files", DataTypes.BinaryType))));

    public interface Writer {
        String site();

        /** Whether one task may put several partitions into the same files. */
        boolean joinsPartitions();

        /** May refuse the rows' residency, before they are made. */
        default void check(Residency rows) {}

        /** Gives a row of one binary column for each partition that has rows. */
        RDD<InternalRow> write(RDD<InternalRow> rows);
    }

    public final transient Writer writer;
    public final SparkPlan child;

    public WriteExec(Writer writer, SparkPlan child) {
        this.writer = writer;
        this.child = child;
    }

    @Override
    public RDD<InternalRow> doExecute() {
        return writer.write(child.execute());
    }

    @Override
    public Seq<Attribute> output() {
        return OUTPUT;
    }

    @Override
    public Seq<SparkPlan> children() {
        return Scala.seq(List.of(child));
    }

    @Override
    public SparkPlan withNewChildrenInternal(IndexedSeq<SparkPlan> children) {
        return new WriteExec(writer, children.head());
    }

    @Override
    public int productArity() {
        return 2;
    }

    @Override
    public Object productElement(int index) {
        return index == 0 ? writer : child;
    }

    @Override
    public boolean canEqual(Object other) {
        return other instanceof WriteExec;
    }
}
