package dev.tollgate.replica.store;

import dev.tollgate.transport.Errors;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Names a replica's threads. None of them keeps the process alive. */
public final class Threads {
    private Threads() {}

    /** Waits for the tasks that it has, even if interrupted, since the caller goes on to free what they use. */
    static void finish(ExecutorService executor) {
        executor.shutdown();
        boolean interrupted = false;
        while (!executor.isTerminated()) {
            try {
                boolean unused = executor.awaitTermination(1, TimeUnit.MINUTES);
            } catch (InterruptedException stop) {
                interrupted = true;
            }
        }
        if (interrupted) {
            Thread.currentThread().interrupt();
        }
    }

    /** The calling thread's folder under /proc, or null on a system that has none. */
    public static @Nullable Path procFolder() {
        try {
            return Path.of("/proc/thread-self").toRealPath();
        } catch (IOException notLinux) {
            return null;
        }
    }

    public static ThreadFactory named(String name) {
        return task -> {
            Thread thread = new Thread(task, name) {
                /** A pool starts its threads in whichever task hands it work, and that may be a future's. */
                @Override
                public synchronized void start() {
                    try {
                        super.start();
                    } catch (Error atTheLimit) {
                        Errors.reportIfFatal(atTheLimit);
                        throw atTheLimit;
                    }
                }
            };
            thread.setDaemon(true);
            return thread;
        };
    }
}
