package dev.tollgate.sparktrial;

import java.io.File;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.apache.spark.TaskContext;

/** Stops the first task that opens or creates a file under a folder, until it is closed or the task is killed. */
record Hold(Path folder) implements AutoCloseable {
    private static final String ASKED = "_hold";
    private static final String TAKEN = "_held";

    static Hold under(Path folder) throws IOException {
        Files.writeString(marker(folder, ASKED), "");
        return new Hold(folder);
    }

    /** It lies beside the folder, which Spark may have read-only. Spark would read a file whose name had a "=". */
    private static Path marker(Path folder, String kind) {
        return folder.resolveSibling(kind + String.valueOf(folder.getFileName()).replace('=', '-'));
    }

    /** In an executor. */
    static void obey(File innermost) throws IOException {
        TaskContext task = TaskContext.get();
        for (File folder = innermost; task != null && folder != null; folder = folder.getParentFile()) {
            File taken = marker(folder.toPath(), TAKEN).toFile();
            if (marker(folder.toPath(), ASKED).toFile().renameTo(taken)) {
                while (taken.exists()) {
                    if (task.isInterrupted()) {
                        taken.delete();
                        throw new InterruptedIOException("Killed while it was held.");
                    }
                    LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(20));
                }
            }
        }
    }

    /** Fails if the statement ends first. */
    void awaitTask(CompletableFuture<Analyst.Reply> statement) throws Exception {
        Processes.await("a task under " + folder, () -> hasTask() || statement.isDone());
        if (!hasTask()) {
            throw new IllegalStateException("No task was held, and the statement gave " + statement.join());
        }
    }

    /** False again once the task has been killed. */
    boolean hasTask() {
        return Files.exists(marker(folder, TAKEN));
    }

    @Override
    public void close() throws IOException {
        Files.deleteIfExists(marker(folder, ASKED));
        Files.deleteIfExists(marker(folder, TAKEN));
    }
}
