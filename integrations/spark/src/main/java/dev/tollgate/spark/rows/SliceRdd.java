package dev.tollgate.spark.rows;

import dev.tollgate.spark.plan.Scala;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.spark.Dependency;
import org.apache.spark.NarrowDependency;
import org.apache.spark.Partition;
import org.apache.spark.TaskContext;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.execution.datasources.FilePartition;
import scala.collection.Iterator;
import scala.collection.immutable.Seq;

/**
 * Reads the given partitions with a scan, in place of its own. Those depend on how many executors there are, so two sites
 * that each chose theirs could read a file twice.
 */
public final class SliceRdd extends RDD<InternalRow> {
    private static final long serialVersionUID = 1;

    private record Chosen(int index, FilePartition files) implements Partition {}

    private static final class Reader extends NarrowDependency<InternalRow> {
        private static final long serialVersionUID = 1;

        Reader(RDD<InternalRow> scan) {
            super(scan);
        }

        @Override
        public Seq<Object> getParents(int partition) {
            return Scala.seq(List.of());
        }
    }

    private final RDD<InternalRow> scan;
    private final transient List<FilePartition> slice;

    public SliceRdd(RDD<InternalRow> scan, List<FilePartition> slice) {
        super(scan.context(), Scala.<Dependency<?>>seq(List.of(new Reader(scan))), scan.elementClassTag());
        this.scan = scan;
        this.slice = slice;
    }

    public RDD<InternalRow> scan() {
        return scan;
    }

    public FilePartition filesOf(Partition partition) {
        return ((Chosen) partition).files();
    }

    @Override
    public Partition[] getPartitions() {
        return IntStream.range(0, slice.size())
                .mapToObj(index -> new Chosen(index, slice.get(index)))
                .toArray(Partition[]::new);
    }

    @Override
    public Iterator<InternalRow> compute(Partition partition, TaskContext task) {
        return scan.iterator(filesOf(partition), task);
    }
}
