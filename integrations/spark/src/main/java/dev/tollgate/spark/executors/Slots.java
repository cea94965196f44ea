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
import java.util.stream.Stream;
import org.apache.spark.SparkContext;
import org.apache.spark.scheduler.TaskInfo;
import org.jspecify.annotations.Nullable;

/**
 * The right to run some tasks at once, at one site. Every job names its slots in its properties, and {@link HeldTaskSet}
 * starts a task only in a free one. A tenant's statements with deadlines pool theirs: one may use those of any that is due later.
 */
public final class Slots implements AutoCloseable {
    /** Session settings become a job's properties if they begin with "spark", so this does not. */
    private static final String PROPERTY = "tollgate.slots";

    /** A killed task ends at its next row. One on a host that has gone silent must not hold its statement up for minutes. */
    private static final Duration KILL_PATIENCE = Duration.ofSeconds(10);

    /** How long tasks get to end by themselves, once their cores have been taken back. */
    private static final Duration GRACE = Duration.ofSeconds(1);

    private static final long POLL_MS = 20;
    private static final Map<String, Slots> OPEN = new ConcurrentHashMap<>();

    /** Closed ones too, until their last task has ended. */
    private static final Map<String, Slots> LEASED = new ConcurrentHashMap<>();

    /** A chore has no lease. Its tasks go on for this long after the driver's last word. */
    private static final Duration CHORE_TIME = Duration.ofMinutes(1);

    /** Spark never marks a task as finished if it cannot read its result, though its scheduler forgets it. */
    private record Started(TaskInfo task, BooleanSupplier scheduled) {}

    final Settings.Site site;

    final String id;
    final @Nullable Urgency urgency;
    private final IntSupplier count;
    private final Supplier<Duration> timeLeft;
    private final List<Started> running = new ArrayList<>();
    private final Set<Long> killed = new HashSet<>();
    private long usedMs;
    private volatile boolean full;
    private volatile boolean chore;
    private volatile IntSupplier siteLimit = () -> Integer.MAX_VALUE;
    private volatile boolean lapsed;
    private volatile boolean repeatable;
    private long fittedNanos = System.nanoTime();

    /** Tasks run only while {@code timeLeft} is positive. If {@code count} can change, {@link #follow} it. End with {@link #awaitLastTask}. */
    public Slots(Settings.Site site, @Nullable Urgency urgency, IntSupplier count, Supplier<Duration> timeLeft) {
        this.site = site;
        this.urgency = urgency;
        this.count = count;
        this.timeLeft = timeLeft;
        id = site.name() + " " + UUID.randomUUID();
        OPEN.put(id, this);
        LEASED.put(id, this);
    }

    /** For tasks that write only scratch files. One that its executor has stopped may run again while the lease is held. */
    public static Slots repeatable(
            Settings.Site site, @Nullable Urgency urgency, IntSupplier count, Supplier<Duration> timeLeft) {
        Slots slots = new Slots(site, urgency, count, timeLeft);
        slots.repeatable = true;
        return slots;
    }

    /** Unless its cores are reserved in full, it starts no task while the whole application runs that many at its site. */
    public Slots within(IntSupplier tasks) {
        siteLimit = tasks;
        return this;
    }

    /** The tasks at that site whose cores are reserved in full. */
    public static int inFullUseAt(String site) {
        return at(site).filter(slots -> slots.urgency == null)
                .mapToInt(Slots::inUse)
                .sum();
    }

    private static Stream<Slots> at(String site) {
        return OPEN.values().stream()
                .filter(slots -> !slots.chore && slots.site.name().equals(site));
    }

    /** For the short jobs that no query covers, which read footers and delete scratch files. */
    public static <T> T forChore(SparkContext context, Pin pin, Supplier<T> job) {
        Slots slots = repeatable(pin.site(), null, pin::cores, () -> CHORE_TIME);
        slots.chore = true;
        try (slots) {
            return slots.during(context, job);
        } finally {
            LEASED.remove(slots.id);
        }
    }

    static Duration timeLeft(String id) {
        Slots slots = LEASED.get(id);
        return slots == null ? Duration.ZERO : slots.timeLeft.get();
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

    /** Starts tasks on cores that have come, and kills the newest repeatable tasks on those that have gone. Spark runs them again later. */
    public void follow(SparkContext context) {
        if (full && hasFree()) {
            context.schedulerBackend().reviveOffers();
        }
        // Spark calls this class under its scheduler's lock, so it must not be called under this one's.
        toKill(System.nanoTime()).forEach(task -> context.killTaskAttempt(task, true, "Tollgate took its core back"));
    }

    List<Long> toKill(long nowNanos) {
        int allowed = count.getAsInt();
        // No other's lock may be taken under this one's.
        return toKill(allowed, inUse() <= allowed || freeInPool() >= 0, nowNanos);
    }

    private synchronized List<Long> toKill(int allowed, boolean fits, long nowNanos) {
        if (fits) {
            fittedNanos = nowNanos;
        }
        if (nowNanos - fittedNanos < GRACE.toNanos()) {
            return List.of();
        }
        if (!repeatable) {
            // A killed task may commit all the same, and Spark would run it again. So the whole job must stop instead.
            lapse();
            return List.of();
        }
        return running.stream()
                .skip(allowed)
                .map(started -> started.task.taskId())
                .filter(killed::add)
                .toList();
    }

    boolean hasFree() {
        full = freeInPool() <= 0 || isSiteFull() || (inUse() >= count.getAsInt() && inUse() >= withLenders());
        return !full && !lapsed && isLeased();
    }

    private boolean isSiteFull() {
        return urgency != null && at(site.name()).mapToInt(Slots::inUse).sum() >= siteLimit.getAsInt();
    }

    /** These, and the others that they share with. Tasks that cannot be killed neither borrow nor lend. */
    private Stream<Slots> pool() {
        Urgency own = urgency;
        return own == null || !repeatable
                ? Stream.of(this)
                : Stream.concat(
                        Stream.of(this),
                        at(site.name())
                                .filter(other ->
                                        !other.id.equals(id) && other.repeatable && own.sharesWith(other.urgency)));
    }

    private int freeInPool() {
        return pool().mapToInt(slots -> slots.count.getAsInt() - slots.inUse()).sum();
    }

    /** It borrows only from those that should outlast it, since a task is killed if its lender leaves. */
    private int withLenders() {
        Urgency own = urgency;
        long nowNanos = System.nanoTime();
        return pool().filter(
                        other -> other.id.equals(id) || (own != null && own.mayBorrowFrom(other.urgency, nowNanos)))
                .mapToInt(slots -> slots.count.getAsInt())
                .sum();
    }

    /** For how long its tasks have kept slots, all added up. */
    public synchronized double usedS() {
        inUse();
        long nowMs = System.currentTimeMillis();
        return (usedMs
                        + running.stream()
                                .mapToLong(started -> Math.max(0, nowMs - started.task.launchTime()))
                                .sum())
                / 1e3;
    }

    void lapse() {
        lapsed = !repeatable;
    }

    /** Whether a task had to stop. Its holder must then take the lease for lost, since a task that ran again could write twice. */
    public boolean haveLapsed() {
        return lapsed;
    }

    /** Whether any that could use one of these were, at the last offer. */
    boolean wereFull() {
        return full || at(site.name()).anyMatch(slots -> slots.full && slots.urgency != null);
    }

    synchronized void take(TaskInfo task, BooleanSupplier scheduled) {
        running.add(new Started(task, scheduled));
    }

    /** For after the jobs have been cancelled. False if it gave up. */
    public boolean awaitIdle() {
        long untilNanos = System.nanoTime() + KILL_PATIENCE.toNanos();
        parkWhile(() -> inUse() > 0 && System.nanoTime() < untilNanos);
        return inUse() == 0;
    }

    /** Before the lease is released. A task that heeds no cancellation keeps its core, for as long as the lease can be kept. */
    public void awaitLastTask() {
        parkWhile(() -> hasScheduled() && isLeased());
        LEASED.remove(id);
    }

    /** No more tasks start. */
    @Override
    public void close() {
        OPEN.remove(id);
    }

    private static void parkWhile(BooleanSupplier condition) {
        while (condition.getAsBoolean() && !Thread.currentThread().isInterrupted()) {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(POLL_MS));
        }
    }

    private boolean isLeased() {
        return timeLeft.get().compareTo(Duration.ZERO) > 0;
    }

    private synchronized boolean hasScheduled() {
        return running.stream().anyMatch(started -> started.scheduled.getAsBoolean());
    }

    private synchronized int inUse() {
        running.removeIf(started -> {
            boolean finished = started.task.finished();
            usedMs += finished ? Math.max(0, started.task.finishTime() - started.task.launchTime()) : 0;
            return finished;
        });
        return running.size();
    }
}
