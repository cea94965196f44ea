package dev.tollgate.spark.executors;

import dev.tollgate.spark.plan.Scala;
import dev.tollgate.spark.relay.UpcomingReads;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.spark.Dependency;
import org.apache.spark.NarrowDependency;
import org.apache.spark.Partition;
import org.apache.spark.TaskContext;
import org.apache.spark.rdd.RDD;
import org.apache.spark.util.LongAccumulator;
import org.apache.spark.util.TaskCompletionListener;
import org.jspecify.annotations.Nullable;
import scala.collection.immutable.Seq;
import scala.jdk.javaapi.CollectionConverters;

/** Its parent's rows in order, computed at one site, in no more tasks than that site has cores for them. */
public final class PinnedRdd<T> extends RDD<T> {
    private static final long serialVersionUID = 1;

    private record Lane(int index, List<Partition> parents, UpcomingReads reads) implements Partition {}

    private static final class Lanes<T> extends NarrowDependency<T> {
        private static final long serialVersionUID = 1;

        private final int partitions;
        private final int count;

        Lanes(RDD<T> parent, int cores) {
            super(parent);
            partitions = parent.getNumPartitions();
            count = Math.min(cores, partitions);
        }

        IntStream of(int lane) {
            return IntStream.range(first(lane), first(lane + 1));
        }

        private int first(int lane) {
            return (int) ((long) lane * partitions / count);
        }

        @Override
        public Seq<Object> getParents(int lane) {
            return Scala.seq(of(lane).boxed().toList());
        }
    }

    private final Lanes<T> lanes;
    private final Pin pin;
    private final @Nullable LongAccumulator cpuNanos;

    public PinnedRdd(RDD<T> parent, Pin pin) {
        this(parent, pin, null);
    }

    /** {@code cpuNanos} is for a task's last RDD, so that none counts twice. */
    public PinnedRdd(RDD<T> parent, Pin pin, @Nullable LongAccumulator cpuNanos) {
        this(new Lanes<>(parent, pin.cores()), pin, cpuNanos);
    }

    private PinnedRdd(Lanes<T> lanes, Pin pin, @Nullable LongAccumulator cpuNanos) {
        super(
                lanes.rdd().context(),
                Scala.<Dependency<?>>seq(List.of(lanes)),
                lanes.rdd().elementClassTag());
        this.lanes = lanes;
        this.pin = pin;
        this.cpuNanos = cpuNanos;
    }

    @Override
    public Partition[] getPartitions() {
        Partition[] parents = lanes.rdd().partitions();
        return IntStream.range(0, lanes.count)
                .mapToObj(lane -> {
                    List<Partition> own =
                            lanes.of(lane).mapToObj(i -> parents[i]).toList();
                    return new Lane(lane, own, new UpcomingReads(lanes.rdd(), own));
                })
                .toArray(Partition[]::new);
    }

    @Override
    public Seq<String> getPreferredLocations(Partition lane) {
        return Scala.seq(pin.hosts());
    }

    @Override
    public scala.collection.Iterator<T> compute(Partition lane, TaskContext task) {
        pin.check();
        ((Lane) lane).reads().begin(task);
        LongAccumulator total = cpuNanos;
        if (total != null) {
            long startNanos = threadCpuNanos();
            task.addTaskCompletionListener((TaskCompletionListener) done -> total.add(threadCpuNanos() - startNanos));
        }
        return CollectionConverters.asScala(((Lane) lane).parents().iterator())
                .flatMap(parent -> lanes.rdd().iterator(parent, task));
    }

    private static long threadCpuNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }
}
