package dev.tollgate.replica.store;

import dev.tollgate.transport.Errors;
import java.util.concurrent.ThreadFactory;

/** Names a replica's threads. None of them keeps the process alive. */
public final class Threads {
    private Threads() {}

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
