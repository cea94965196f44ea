package dev.tollgate.server.spare;

import dev.tollgate.replica.store.Threads;
import dev.tollgate.spare.sites.SpareTimes;
import dev.tollgate.transport.Monotonic;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The one thread that shares spare at a node, so that no probe or renewal waits for it. Its tasks get the time. */
public final class SpareThread implements AutoCloseable {
    /** Calls and claims that may wait for it. More are dropped, which leaves their queries at their floors. */
    private static final int MOST_QUEUED = 100_000;

    private static final Logger LOG = LoggerFactory.getLogger(SpareThread.class);

    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor(Threads.named("spare"));
    private final Semaphore places = new Semaphore(MOST_QUEUED);

    /** False if it was dropped. {@code size} is how many queries it concerns. */
    boolean offer(int size, LongConsumer task) {
        if (!places.tryAcquire(size)) {
            return false;
        }
        return run(now -> {
            places.release(size);
            task.accept(now);
        });
    }

    /** For what is rare, or bounded by its sender. False only once the node is stopping. */
    boolean run(LongConsumer task) {
        try {
            thread.execute(() -> runNow(task));
            return true;
        } catch (RejectedExecutionException stopping) {
            return false;
        }
    }

    void everyTick(LongConsumer task) {
        var unused = thread.scheduleWithFixedDelay(() -> runNow(task), 0, SpareTimes.TICK, TimeUnit.MICROSECONDS);
    }

    @Override
    public void close() {
        thread.shutdown();
    }

    private static void runNow(LongConsumer task) {
        try {
            task.accept(Monotonic.micros());
        } catch (RuntimeException fault) {
            LOG.error("A step in sharing spare capacity failed", fault);
        }
    }
}
