package dev.tollgate.sparktrial;

import java.io.File;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.Map;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.LocalFileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.util.Progressable;
import org.apache.spark.TaskContext;

/** Fails or stalls the one task that finds a marker in the folder of the file that it opens, and takes it. It obeys a {@link Hold}. */
public final class FaultyFileSystem extends LocalFileSystem {
    static final Map<String, String> SETTINGS = Map.of("spark.hadoop.fs.file.impl", FaultyFileSystem.class.getName());

    /** Spark reads no file whose name begins with an underscore. */
    static final String FAIL = "_fail";

    static final String STALL = "_stall";

    private static final long STALL_MS = 10_000;

    @Override
    public FSDataInputStream open(Path file, int bufferSize) throws IOException {
        File folder = pathToFile(file).getParentFile();
        if (TaskContext.get() != null && new File(folder, FAIL).delete()) {
            throw new IOException("A disk failed, once.");
        }
        if (TaskContext.get() != null && new File(folder, STALL).delete()) {
            try {
                Thread.sleep(STALL_MS);
            } catch (InterruptedException killed) {
                throw new InterruptedIOException();
            }
        }
        Hold.obey(folder);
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
        Hold.obey(pathToFile(file).getParentFile());
        return super.create(file, permission, overwrite, buffer, copies, block, progress);
    }
}
