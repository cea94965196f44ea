package dev.tollgate.sparktrial;

import java.io.File;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.util.Map;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.fs.s3a.S3AFileSystem;
import org.apache.hadoop.util.Progressable;
import org.apache.spark.SparkEnv;
import org.apache.spark.TaskContext;

/**
 * Fails whatever goes past the relays: a task that touches another site's bucket, and a driver that touches anything but
 * metadata. It obeys a {@link Hold} on each site's reads and writes.
 */
public final class WatchedBuckets extends S3AFileSystem {
    static final String READS = "reads";
    static final String WRITES = "writes";
    private static final String HOLDS = "trial.holds";

    static Map<String, String> settings(Processes processes) {
        return Map.of(
                "spark.hadoop.fs.s3a.impl",
                WatchedBuckets.class.getName(),
                "spark.hadoop." + HOLDS,
                processes.folder.resolve(HOLDS).toString());
    }

    /** The folder to hold. */
    static java.nio.file.Path holds(Processes processes, String site, String access) throws IOException {
        return Files.createDirectories(processes.folder.resolve(HOLDS).resolve(Stores.bucket(site) + "-" + access));
    }

    /** Parquet's reader calls it before it opens a file. */
    @Override
    public FileStatus getFileStatus(Path file) throws IOException {
        watch(file, READS);
        return super.getFileStatus(file);
    }

    @Override
    public FSDataInputStream open(Path file, int bufferSize) throws IOException {
        watch(file, READS);
        return super.open(file, bufferSize);
    }

    @Override
    public FSDataOutputStream create(
            Path file,
            FsPermission permission,
            boolean overwrite,
            int buffer,
            short copies,
            long block,
            Progressable progress)
            throws IOException {
        watch(file, WRITES);
        return super.create(file, permission, overwrite, buffer, copies, block, progress);
    }

    private void watch(Path file, String access) throws IOException {
        String host = System.getenv("SPARK_LOCAL_IP");
        boolean allowed =
                TaskContext.get() == null && SparkEnv.get().executorId().equals("driver")
                        ? file.toString().contains("/metadata/")
                        : Lake.SITES.stream()
                                .anyMatch(site -> Stores.bucket(site).equals(getBucket())
                                        && SparkCluster.host("127.0.0.", site).equals(host));
        if (!allowed) {
            throw new AccessDeniedException(host + " went past the relays to " + file);
        }
        Hold.obey(new File(getConf().get(HOLDS), getBucket() + "-" + access));
    }
}
