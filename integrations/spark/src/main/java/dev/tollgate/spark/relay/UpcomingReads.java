package dev.tollgate.spark.relay;

import dev.tollgate.spark.plan.Scala;
import dev.tollgate.spark.rows.SliceRdd;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;
import org.apache.spark.Dependency;
import org.apache.spark.NarrowDependency;
import org.apache.spark.OneToOneDependency;
import org.apache.spark.Partition;
import org.apache.spark.TaskContext;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.execution.datasources.FilePartition;

/** All that one task will read through relays. It may run many partitions of many scans, and each scan sees only one at a time. */
public final class UpcomingReads implements Serializable {
    private static final long serialVersionUID = 1;

    private final List<ReadAhead.Split> splits;

    /** At the driver, for a task that computes those partitions in order. */
    public UpcomingReads(RDD<?> rdd, List<Partition> partitions) {
        splits = partitions.stream()
                .flatMap(partition -> splits(rdd, partition).stream())
                .toList();
    }

    public void begin(TaskContext task) {
        if (!splits.isEmpty()) {
            ReadAhead.of(task).expect(splits);
        }
    }

    private static List<ReadAhead.Split> splits(RDD<?> rdd, Partition partition) {
        if (rdd instanceof ListedFilesRdd scan) {
            return scan.splits((FilePartition) partition);
        }
        if (rdd instanceof SliceRdd slice) {
            return splits(slice.scan(), slice.filesOf(partition));
        }
        List<ReadAhead.Split> splits = new ArrayList<>();
        for (Dependency<?> dependency : Scala.list(rdd.dependencies())) {
            if (dependency instanceof OneToOneDependency<?> && partition instanceof FilePartition) {
                // A slice's files pass down to its scan, in place of the scan's own partition.
                splits.addAll(splits(dependency.rdd(), partition));
            } else if (dependency instanceof NarrowDependency<?> narrow) {
                for (Object index : Scala.list(narrow.getParents(partition.index()))) {
                    splits.addAll(splits(narrow.rdd(), narrow.rdd().partitions()[(Integer) index]));
                }
            }
        }
        return splits;
    }
}
