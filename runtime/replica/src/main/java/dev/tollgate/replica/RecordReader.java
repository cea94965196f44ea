package dev.tollgate.replica;

import dev.tollgate.admission.state.FairShare;
import dev.tollgate.replica.raft.machine.Pulse;
import dev.tollgate.replica.store.Threads;
import dev.tollgate.transport.Monotonic;
import dev.tollgate.transport.RoundRobin;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads settled records for the leader. Their owners take turns, so one that asks for many large ones delays only itself. */
final class RecordReader implements AutoCloseable {
    private static final int MOST_FOR_ONE_OWNER = 100_000;
    private static final long STALE_MS = 5000;
    private static final Logger LOG = LoggerFactory.getLogger(RecordReader.class);

    private record Task(String owner, Runnable reading, Runnable refusal, long askedAtMs) {}

    private final FairShare places = FairShare.givingOneTenant(MOST_FOR_ONE_OWNER);
    private final Executor thread;
    private final LongSupplier millis;
    private final AtomicLong ended = new AtomicLong();
    private final AtomicInteger running = new AtomicInteger();
    private volatile boolean closed;

    private final RoundRobin<String, Task> waiting = new RoundRobin<>();

    RecordReader(String name, int threads) {
        this(pool(name, threads), Monotonic::millis);
    }

    RecordReader(Executor thread, LongSupplier millis) {
        this.thread = thread;
        this.millis = millis;
    }

    private static Executor pool(String name, int threads) {
        ThreadPoolExecutor pool = new ThreadPoolExecutor(
                threads, threads, 1, TimeUnit.MINUTES, new LinkedBlockingQueue<>(), Threads.named(name));
        pool.allowCoreThreadTimeOut(true);
        return pool;
    }

    /** Runs one of the two. */
    void read(String owner, Runnable reading, Runnable refusal) {
        if (!places.tryTake(owner, 1)) {
            refusal.run();
            return;
        }
        synchronized (this) {
            waiting.add(owner, new Task(owner, reading, refusal, millis.getAsLong()));
        }
        thread.execute(this::readNext);
    }

    private void readNext() {
        Task task = next();
        places.giveBack(task.owner, 1);
        running.incrementAndGet();
        try {
            (closed || millis.getAsLong() - task.askedAtMs > STALE_MS ? task.refusal : task.reading).run();
        } catch (RuntimeException fault) {
            LOG.warn("A record cannot be read: {}", fault.toString());
            task.refusal.run();
        } finally {
            ended.incrementAndGet();
            running.decrementAndGet();
        }
    }

    Pulse.Reads reads() {
        return new Pulse.Reads(ended.get(), running.get() > 0);
    }

    private synchronized Task next() {
        return waiting.remove();
    }

    @Override
    public void close() {
        closed = true;
    }
}
