package dev.tollgate.testbed.wan;

import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Timers for the event loop. Its own would round every delay up to the selector's whole milliseconds. */
final class WanAlarms implements AutoCloseable {
    private final ScheduledThreadPoolExecutor timer =
            new ScheduledThreadPoolExecutor(1, new ThreadPoolExecutor.DiscardPolicy());
    private final Executor loop;

    WanAlarms(Executor loop) {
        this.loop = loop;
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The loop reports its own tasks' failures.
    void at(long nanos, Runnable task) {
        timer.schedule(() -> loop.execute(task), nanos - System.nanoTime(), TimeUnit.NANOSECONDS);
    }

    @Override
    public void close() {
        timer.shutdownNow();
    }
}
