package dev.tollgate.cli;

import java.time.Duration;

/** Stopping a node syncs its files, which on a frozen disk never ends. A node is safe to kill, so it gives up in time. */
final class BoundedStop {
    /** Less than the 30 s after which Kubernetes kills a pod. */
    static final Duration LIMIT = Duration.ofSeconds(20);

    private BoundedStop() {}

    /** Runs {@code stop} as the process exits. */
    static void atExit(Runnable stop, Duration limit) {
        Runtime.getRuntime().addShutdownHook(new Thread(() -> run(stop, limit), "await-stop"));
    }

    private static void run(Runnable stop, Duration limit) {
        Thread stopping = new Thread(stop, "stop");
        stopping.start();
        try {
            stopping.join(limit.toMillis());
        } catch (InterruptedException sooner) {
            Thread.currentThread().interrupt();
        }
        if (stopping.isAlive()) {
            // An ordinary exit would go on to delete Ratis's lock file. Nothing is logged, since the log may be on that
            // disk.
            Runtime.getRuntime().halt(1);
        }
    }
}
