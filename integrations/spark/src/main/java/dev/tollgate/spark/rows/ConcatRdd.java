package dev.tollgate.spark.rows;

import dev.tollgate.spark.plan.Scala;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.spark.Dependency;
import org.apache.spark.OneToOneDependency;
import org.apache.spark.Partition;
import org.apache.spark.TaskContext;
import org.apache.spark.rdd.RDD;
import scala.collection.Iterator;
import scala.jdk.javaapi.CollectionConverters;

/** Each partition has the rows of that partition of every parent, in order. It reads a shuffle that was written in batches. */
public final class ConcatRdd<T> extends RDD<T> {
    private static final long serialVersionUID = 1;

    private record Pieces(int index, List<Partition> ofParents) implements Partition {}

    private final List<RDD<T>> parents;

    private ConcatRdd(List<RDD<T>> parents) {
        super(
                parents.get(0).context(),
                Scala.seq(parents.stream()
                        .<Dependency<?>>map(OneToOneDependency::new)
                        .toList()),
                parents.get(0).elementClassTag());
        this.parents = parents;
    }

    public static <T> RDD<T> of(List<RDD<T>> parents) {
        return parents.size() == 1 ? parents.get(0) : new ConcatRdd<>(List.copyOf(parents));
    }

    @Override
    public Partition[] getPartitions() {
        return IntStream.range(0, parents.get(0).getNumPartitions())
                .mapToObj(index -> new Pieces(
                        index,
                        parents.stream()
                                .map(parent -> parent.partitions()[index])
                                .toList()))
                .toArray(Partition[]::new);
    }

    @Override
    public Iterator<T> compute(Partition partition, TaskContext task) {
        List<Partition> pieces = ((Pieces) partition).ofParents();
        return CollectionConverters.asScala(IntStream.range(0, parents.size()).iterator())
                .flatMap(i -> parents.get(i).iterator(pieces.get(i), task));
    }
}
