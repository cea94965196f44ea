package dev.tollgate.spark.rows;

import static java.util.Objects.requireNonNull;

import dev.tollgate.spark.plan.Scala;
import java.util.List;
import java.util.function.Supplier;
import org.apache.spark.Dependency;
import org.apache.spark.OneToOneDependency;
import org.apache.spark.Partition;
import org.apache.spark.SparkContext;
import org.apache.spark.TaskContext;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.catalyst.InternalRow;
import org.jspecify.annotations.Nullable;
import scala.collection.Iterator;
import scala.collection.immutable.Seq;

/**
 * Rows that are made when a job first needs them. Spark remembers a fault in making a plan's RDD for as long as the
 * DataFrame lives, but asks again for partitions that it did not get. So a refusal here spoils one action alone.
 */
public final class DeferredRdd extends RDD<InternalRow> {
    private static final long serialVersionUID = 1;

    private final transient Supplier<RDD<InternalRow>> maker;
    private volatile @Nullable RDD<InternalRow> rows;

    public DeferredRdd(SparkContext context, Supplier<RDD<InternalRow>> maker) {
        super(context, Scala.<Dependency<?>>seq(List.of()), Scala.tag(InternalRow.class));
        this.maker = maker;
    }

    @Override
    public Partition[] getPartitions() {
        return made().partitions();
    }

    @Override
    public Seq<Dependency<?>> getDependencies() {
        return Scala.seq(List.of(new OneToOneDependency<>(made())));
    }

    @Override
    public Iterator<InternalRow> compute(Partition partition, TaskContext task) {
        return requireNonNull(rows).iterator(partition, task);
    }

    private synchronized RDD<InternalRow> made() {
        RDD<InternalRow> made = rows;
        if (made == null) {
            made = maker.get();
            rows = made;
        }
        return made;
    }
}
