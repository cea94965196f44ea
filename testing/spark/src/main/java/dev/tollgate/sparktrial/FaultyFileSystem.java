package dev.tollgate.sparktrial;

import java.io.File;
import java.io.IOException;
import java.io.InterruptedIOException;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.LocalFileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.spark.TaskContext;

/** Fails or stalls the one task that finds a marker in the folder of the file that it opens, and takes it. */
public final class FaultyFileSystem extends LocalFileSystem {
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
        return super.open(file, bufferSize);
    }
}
