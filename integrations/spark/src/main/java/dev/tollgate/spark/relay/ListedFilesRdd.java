package dev.tollgate.spark.relay;

import dev.tollgate.spark.PlacementException;
import dev.tollgate.spark.plan.Folder;
import java.io.IOException;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.spark.Partition;
import org.apache.spark.TaskContext;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.execution.datasources.FilePartition;
import org.apache.spark.sql.execution.datasources.PartitionedFile;
import org.apache.spark.util.SerializableConfiguration;
import scala.collection.Iterator;

/**
 * A scan of files that may not be the ones which the driver listed, since it reads another copy or through a relay. Spark
 * would take a shorter file for the whole, and can be told to skip a missing one, so a copy that lags would lose rows.
 */
public final class ListedFilesRdd extends RDD<InternalRow> {
    private static final long serialVersionUID = 1;

    private static final String MODIFIED = "tollgate.modified.";

    private final RDD<InternalRow> scan;
    private final SerializableConfiguration conf;

    public ListedFilesRdd(RDD<InternalRow> scan, Configuration conf) {
        super(scan, scan.elementClassTag());
        this.scan = scan;
        this.conf = new SerializableConfiguration(conf);
    }

    /** As the driver listed it, for a file of this task's. A relay gives only whole seconds. */
    static long modifiedMs(Path file) throws IOException {
        TaskContext task = TaskContext.get();
        String time = task == null ? null : task.getLocalProperty(MODIFIED + Folder.normal(file));
        if (time == null) {
            throw RelayFault.failTask(new IOException(file + " is not among the files of this scan."));
        }
        return Long.parseLong(time);
    }

    @Override
    public Partition[] getPartitions() {
        return scan.partitions();
    }

    @Override
    public Iterator<InternalRow> compute(Partition partition, TaskContext task) {
        for (PartitionedFile file : ((FilePartition) partition).files()) {
            task.getLocalProperties()
                    .setProperty(MODIFIED + Folder.normal(file.toPath()), Long.toString(file.modificationTime()));
            check(file.toPath(), file.fileSize());
        }
        return scan.iterator(partition, task);
    }

    private void check(Path file, long listedBytes) {
        long bytes;
        try {
            bytes = file.getFileSystem(conf.value()).getFileStatus(file).getLen();
        } catch (IOException fault) {
            throw new PlacementException(
                    "The driver listed " + file + ", but this site cannot read it. " + fault.getMessage(), fault);
        }
        if (bytes != listedBytes) {
            throw new PlacementException("The driver listed " + file + " with " + listedBytes + " bytes, but this site"
                    + " finds " + bytes + ". Bring the folder's copies up to date, and run REFRESH TABLE.");
        }
    }
}
