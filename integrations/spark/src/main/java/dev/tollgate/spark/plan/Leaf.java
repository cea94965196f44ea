package dev.tollgate.spark.plan;

import java.util.List;
import org.apache.spark.sql.execution.SparkPlan;
import scala.collection.immutable.IndexedSeq;
import scala.collection.immutable.Seq;

/** What Scala's case classes would give a plan with no children. Spark copies one through its only constructor. */
public abstract class Leaf<T> extends SparkPlan {
    private static final long serialVersionUID = 1;

    protected final T value;

    protected Leaf(T value) {
        this.value = value;
    }

    @Override
    public final Seq<SparkPlan> children() {
        return Scala.seq(List.of());
    }

    @Override
    public final SparkPlan withNewChildrenInternal(IndexedSeq<SparkPlan> none) {
        return this;
    }

    @Override
    public final int productArity() {
        return 1;
    }

    @Override
    public final Object productElement(int index) {
        return value;
    }

    @Override
    public final boolean canEqual(Object other) {
        return getClass().isInstance(other);
    }
}
