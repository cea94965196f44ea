package dev.tollgate.spark.files;

import dev.tollgate.spark.PlacementException;
import dev.tollgate.spark.plan.Folders;
import dev.tollgate.spark.plan.Lineage;
import dev.tollgate.spark.plan.Plans;
import dev.tollgate.spark.plan.Scala;
import java.io.IOException;
import java.lang.reflect.Field;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.commons.lang3.function.Failable;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.mapreduce.lib.output.FileOutputCommitter;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;
import org.apache.spark.SparkEnv;
import org.apache.spark.internal.io.HadoopWriteConfigUtil;
import org.apache.spark.internal.io.SparkHadoopWriter;
import org.apache.spark.internal.io.SparkHadoopWriterUtils;
import org.apache.spark.rdd.RDD;
import org.apache.spark.rdd.ReliableRDDCheckpointData;

/** A job by which an RDD writes files, as {@code saveAsTextFile} does. It has no plan, so no rule sees where it writes. */
record RddWrite(Path folder, Configuration conf) {
    /** None for any other job, or for an output that is not a folder. Spark's function for a write's tasks holds its settings. */
    static Optional<RddWrite> ofJob(Object function) {
        if (!function.getClass().getName().startsWith(SparkHadoopWriter.class.getName())) {
            return Optional.empty();
        }
        for (Field captured : function.getClass().getDeclaredFields()) {
            if (Failable.get(() -> FieldUtils.readField(captured, function, true))
                    instanceof HadoopWriteConfigUtil<?, ?> settings) {
                return of(settings.createJobContext("", 0).getConfiguration());
            }
        }
        throw new PlacementException("Tollgate cannot tell where this RDD is written.");
    }

    static Optional<RddWrite> of(Configuration conf) {
        return Optional.ofNullable(conf.get(FileOutputFormat.OUTDIR))
                .filter(name -> !name.isEmpty())
                .map(name -> new RddWrite(Plans.qualified(new Path(name), conf), conf));
    }

    /** The folders that Spark will write after a job of this RDD. Each was fixed when its checkpoint was asked for. */
    static Stream<Path> checkpointsDue(RDD<?> last) {
        return Lineage.of(last).stream()
                .flatMap(rdd -> Scala.list(rdd.checkpointData().toList()).stream())
                .filter(data -> data instanceof ReliableRDDCheckpointData && !data.isCheckpointed())
                .map(data -> new Path((String) Failable.get(() -> FieldUtils.readField(data, "cpDir", true))));
    }

    void check(Folders folders) {
        folders.checkChange(folder);
    }

    /** Spark makes the folder before it submits the job, and would refuse to write to it again. */
    void undo(Exception refusal) {
        try {
            FileSystem files = folder.getFileSystem(conf);
            // Only that check shows that the folder was not there before.
            if (SparkHadoopWriterUtils.isOutputSpecValidationEnabled(
                            SparkEnv.get().conf())
                    && isJustMade(files)) {
                files.delete(folder, true);
            }
        } catch (IOException fault) {
            refusal.addSuppressed(fault);
        }
    }

    private boolean isJustMade(FileSystem files) throws IOException {
        FileStatus[] entries = files.listStatus(folder);
        return entries.length == 1
                && entries[0].getPath().getName().equals(FileOutputCommitter.PENDING_DIR_NAME)
                && !files.listFiles(folder, true).hasNext();
    }
}
