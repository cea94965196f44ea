package dev.tollgate.spark.executors;

/** The driver's own threads. */
public final class Threads {
    private Threads() {}

    /** A new thread inherits its parent's job group, scheduler pool and SQL execution. */
    public static void start(Runnable task) {
        Thread thread = new Thread(task, "tollgate");
        thread.setDaemon(true);
        thread.start();
    }
}
