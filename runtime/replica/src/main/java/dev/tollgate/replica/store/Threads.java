package dev.tollgate.replica.store;

import java.util.concurrent.ThreadFactory;

/** Names a replica's threads. None of them keeps the process alive. */
public final class Threads {
    private Threads() {}

    public static ThreadFactory named(String name) {
        return task -> {
            Thread thread = new Thread(task, name);
            thread.setDaemon(true);
            return thread;
        };
    }
}
