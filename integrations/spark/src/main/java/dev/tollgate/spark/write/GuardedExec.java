package dev.tollgate.spark.write;

import dev.tollgate.spark.plan.Scala;
import java.util.List;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.execution.SparkPlan;
import org.jspecify.annotations.Nullable;
import scala.collection.immutable.IndexedSeq;
import scala.collection.immutable.Seq;

/** A command that changes a table, and what must happen around it so that a refusal leaves the table as it was. */
public final class GuardedExec extends SparkPlan {
    private static final long serialVersionUID = 1;

    /** Runs the command or a copy of it, and returns its rows. */
    public interface Guard {
        InternalRow[] run(SparkPlan command);
    }

    private final transient Guard guard;
    private final SparkPlan command;
    private transient InternalRow @Nullable [] result;

    public GuardedExec(Guard guard, SparkPlan command) {
        this.guard = guard;
        this.command = command;
    }

    /** A command runs once. */
    @Override
    public synchronized InternalRow[] executeCollect() {
        if (result == null) {
            result = guard.run(command);
        }
        return result;
    }

    @Override
    public RDD<InternalRow> doExecute() {
        return new JavaSparkContext(sparkContext())
                .parallelize(List.of(executeCollect()), 1)
                .rdd();
    }

    @Override
    public Seq<Attribute> output() {
        return command.output();
    }

    @Override
    public Seq<SparkPlan> children() {
        return Scala.seq(List.of(command));
    }

    @Override
    public SparkPlan withNewChildrenInternal(IndexedSeq<SparkPlan> children) {
        return new GuardedExec(guard, children.head());
    }

    @Override
    public String argString(int mostFields) {
        return "by Tollgate";
    }

    @Override
    public int productArity() {
        return 2;
    }

    @Override
    public Object productElement(int index) {
        return index == 0 ? guard : command;
    }

    @Override
    public boolean canEqual(Object other) {
        return other instanceof GuardedExec;
    }
}
