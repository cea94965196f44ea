package dev.tollgate.spark.executors;

import dev.tollgate.spark.settings.Settings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.apache.spark.SparkContext;
import org.apache.spark.scheduler.TaskInfo;

/**
 * The right to run some tasks at once, at one site. Every job names its slots in its properties, and {@link HeldTaskSet}
 * starts a task only in a free one.
 */
public final class Slots implements AutoCloseable {
    /** Session settings become a job's properties if they begin with "spark", so this does not. */
    private static final String PROPERTY = "tollgate.slots";

    /** A killed task ends at its next row. One on a host that has gone silent must not keep its lease for minutes. */
    private static final Duration KILL_PATIENCE = Duration.ofSeconds(10);

    /** How long tasks get to end by themselves, once their cores have been taken back. */
    private static final Duration GRACE = Duration.ofSeconds(1);

    private static final long POLL_MS = 20;
    private static final Map<String, Slots> OPEN = new ConcurrentHashMap<>();

    final Settings.Site site;

    private final String id;
    private final IntSupplier count;
    private final BooleanSupplier leased;
    private final List<TaskInfo> running = new ArrayList<>();
    private final Set<Long> killed = new HashSet<>();
    private boolean full;
    private long fittedNanos = System.nanoTime();

    /** No task starts unless {@code leased} holds. If {@code count} can change, the caller must {@link #follow} it. */
    public Slots(Settings.Site site, IntSupplier count, BooleanSupplier leased) {
        this.site = site;
        this.count = count;
        this.leased = leased;
        id = site.name() + " " + UUID.randomUUID();
        OPEN.put(id, this);
    }

    /** For the short jobs that no query covers, which read footers and delete scratch files. */
    public static <T> T forChore(SparkContext context, Pin pin, Supplier<T> job) {
        try (Slots slots = new Slots(pin.site(), pin::cores, () -> true)) {
            return slots.during(context, job);
        }
    }

    /** Whether the job was given any, though they may have been closed since. */
    public static boolean areNamedIn(Properties job) {
        return job.containsKey(PROPERTY);
    }

    public static boolean areOpenFor(Properties job) {
        return OPEN.containsKey(job.getProperty(PROPERTY, ""));
    }

    /** A Spark stage that two jobs share keeps the first one's properties. If it outlasts that job, it uses another's at its site. */
    static Optional<Slots> usableBy(Properties job) {
        String id = job.getProperty(PROPERTY, "");
        return Optional.ofNullable(OPEN.get(id))
                .or(() -> OPEN.values().stream()
                        .filter(other -> id.startsWith(other.site.name() + " "))
                        .findAny());
    }

    public void giveTo(Properties job) {
        job.setProperty(PROPERTY, id);
    }

    /** Gives them to the jobs that this thread starts meanwhile. */
    public <T> T during(SparkContext context, Supplier<T> jobs) {
        String before = context.getLocalProperty(PROPERTY);
        context.setLocalProperty(PROPERTY, id);
        try {
            return jobs.get();
        } finally {
            context.setLocalProperty(PROPERTY, before);
        }
    }

    /** Starts tasks on cores that have come, and kills the newest tasks on those that have gone. Spark runs them again later. */
    public void follow(SparkContext context) {
        if (wereFull() && hasFree()) {
            context.schedulerBackend().reviveOffers();
        }
        // Spark calls this class under its scheduler's lock, so it must not be called under this one's.
        toKill(System.nanoTime()).forEach(task -> context.killTaskAttempt(task, true, "Tollgate took its core back"));
    }

    synchronized List<Long> toKill(long nowNanos) {
        int allowed = count.getAsInt();
        if (inUse() <= allowed) {
            fittedNanos = nowNanos;
        }
        return nowNanos - fittedNanos < GRACE.toNanos()
                ? List.of()
                : running.stream()
                        .skip(allowed)
                        .map(TaskInfo::taskId)
                        .filter(killed::add)
                        .toList();
    }

    synchronized boolean hasFree() {
        full = inUse() >= count.getAsInt();
        return !full && leased.getAsBoolean();
    }

    /** At the last offer. */
    synchronized boolean wereFull() {
        return full;
    }

    synchronized void take(TaskInfo task) {
        running.add(task);
    }

    /** For after the jobs have been cancelled, and before the lease is released. */
    public void awaitIdle() {
        long untilNanos = System.nanoTime() + KILL_PATIENCE.toNanos();
        while (inUse() > 0
                && System.nanoTime() < untilNanos
                && !Thread.currentThread().isInterrupted()) {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(POLL_MS));
        }
    }

    /** No more tasks start. */
    @Override
    public void close() {
        OPEN.remove(id);
    }

    private synchronized int inUse() {
        running.removeIf(TaskInfo::finished);
        return running.size();
    }
}
