package dev.tollgate.spark.plan;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.spark.Dependency;
import org.apache.spark.NarrowDependency;
import org.apache.spark.Partition;
import org.apache.spark.TaskContext;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.SortOrder;
import org.apache.spark.sql.execution.SparkPlan;
import org.jspecify.annotations.Nullable;
import scala.collection.Iterator;
import scala.collection.immutable.IndexedSeq;
import scala.collection.immutable.Seq;

/**
 * {@code uuid()} and its like make their values from a seed and the partition's number, so copies of one plan would all make the
 * same ones. This step gives each copy numbers of its own: the second of three has 1, 4, 7 and so on. The other partitions are empty.
 */
public final class RenumberedExec extends SparkPlan {
    private static final long serialVersionUID = 1;

    private record Numbered(int index, @Nullable Partition parent) implements Partition {}

    private static final class Turns extends NarrowDependency<InternalRow> {
        private static final long serialVersionUID = 1;

        private final int copy;
        private final int copies;

        Turns(RDD<InternalRow> parent, int copy, int copies) {
            super(parent);
            this.copy = copy;
            this.copies = copies;
        }

        @Override
        public Seq<Object> getParents(int partition) {
            return Scala.seq(partition % copies == copy ? List.of(partition / copies) : List.of());
        }
    }

    private static final class Rows extends RDD<InternalRow> {
        private static final long serialVersionUID = 1;

        private final Turns turns;

        Rows(Turns turns) {
            super(turns.rdd().context(), Scala.<Dependency<?>>seq(List.of(turns)), Scala.tag(InternalRow.class));
            this.turns = turns;
        }

        @Override
        public Partition[] getPartitions() {
            Partition[] parents = turns.rdd().partitions();
            return IntStream.range(0, parents.length * turns.copies)
                    .mapToObj(index -> {
                        Seq<Object> own = turns.getParents(index);
                        return new Numbered(index, own.isEmpty() ? null : parents[(Integer) own.head()]);
                    })
                    .toArray(Partition[]::new);
        }

        @Override
        public Iterator<InternalRow> compute(Partition partition, TaskContext task) {
            Partition parent = ((Numbered) partition).parent();
            return parent == null ? Iterator.empty() : turns.rdd().iterator(parent, task);
        }
    }

    private final int copy;
    private final int copies;
    private final SparkPlan child;

    public RenumberedExec(int copy, int copies, SparkPlan child) {
        this.copy = copy;
        this.copies = copies;
        this.child = child;
    }

    /**
     * For one of several copies of a plan, counted from 0.
     *
     * @param isDivided whether a step is a scan of which each copy reads a part. All copies must see the same rows of any other.
     */
    public static SparkPlan putIn(SparkPlan plan, int copy, int copies, Predicate<SparkPlan> isDivided) {
        return Plans.mapChildren(plan, child -> {
            SparkPlan rows = putIn(child, copy, copies, isDivided);
            return copies > 1 && Steps.isRandom(plan) && Plans.nodes(child).anyMatch(isDivided)
                    ? new RenumberedExec(copy, copies, rows)
                    : rows;
        });
    }

    @Override
    public RDD<InternalRow> doExecute() {
        return new Rows(new Turns(child.execute(), copy, copies));
    }

    @Override
    public Seq<Attribute> output() {
        return child.output();
    }

    @Override
    public Seq<SortOrder> outputOrdering() {
        return child.outputOrdering();
    }

    @Override
    public Seq<SparkPlan> children() {
        return Scala.seq(List.of(child));
    }

    @Override
    public SparkPlan withNewChildrenInternal(IndexedSeq<SparkPlan> children) {
        return new RenumberedExec(copy, copies, children.head());
    }

    @Override
    public int productArity() {
        return 3;
    }

    @Override
    public Object productElement(int index) {
        return List.of(copy, copies, child).get(index);
    }

    @Override
    public boolean canEqual(Object other) {
        return other instanceof RenumberedExec;
    }
}
