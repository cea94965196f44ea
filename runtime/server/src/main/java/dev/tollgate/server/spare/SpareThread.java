package dev.tollgate.server.spare;

import dev.tollgate.replica.store.Threads;
import dev.tollgate.spare.sites.SpareTimes;
import dev.tollgate.transport.Monotonic;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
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
    private final Queue<LongConsumer> urgent = new ConcurrentLinkedQueue<>();
    private final Semaphore urgentPlaces = new Semaphore(MOST_QUEUED);

    /** Waking the thread costs more than a holder's call does, so all that come before it has woken share one turn. */
    private List<LongConsumer> queued = new ArrayList<>();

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

    /** Like {@link #offer}, but it goes before all other tasks, and they cannot take its place in the queue. */
    boolean offerFirst(int size, LongConsumer task) {
        if (!urgentPlaces.tryAcquire(size)) {
            return false;
        }
        urgent.add(now -> {
            urgentPlaces.release(size);
            task.accept(now);
        });
        return run(now -> {});
    }

    /** For what is rare, or bounded by its sender. False only once the node is stopping. */
    synchronized boolean run(LongConsumer task) {
        try {
            if (queued.isEmpty()) {
                thread.execute(() -> takeQueued().forEach(this::runAfterUrgent));
            }
            queued.add(task);
            return true;
        } catch (RejectedExecutionException stopping) {
            return false;
        }
    }

    void everyTick(LongConsumer task) {
        var unused =
                thread.scheduleWithFixedDelay(() -> runAfterUrgent(task), 0, SpareTimes.TICK, TimeUnit.MICROSECONDS);
    }

    @Override
    public void close() {
        thread.shutdown();
    }

    private synchronized List<LongConsumer> takeQueued() {
        List<LongConsumer> taken = queued;
        queued = new ArrayList<>();
        return taken;
    }

    private void runAfterUrgent(LongConsumer task) {
        // Only those that wait now, or a stream of them would shut out the ticks and the reservations.
        for (int waiting = urgent.size(); waiting > 0; waiting--) {
            runNow(urgent.remove());
        }
        runNow(task);
    }

    private static void runNow(LongConsumer task) {
        try {
            task.accept(Monotonic.micros());
        } catch (RuntimeException fault) {
            LOG.error("A step in sharing spare capacity failed", fault);
        }
    }
}
