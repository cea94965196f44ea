package dev.tollgate.server.usage;

import dev.tollgate.ledger.LedgerView;
import dev.tollgate.ledger.usage.Breakdown;
import dev.tollgate.ledger.usage.Usage;
import dev.tollgate.model.Chronology;
import dev.tollgate.model.Chronology.Period;
import dev.tollgate.model.DateCorrection;
import dev.tollgate.model.Event;
import dev.tollgate.replica.store.Threads;
import dev.tollgate.transport.Errors;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives usage reports from {@link Sums}, and keeps those up with a replica's history. They follow from the history alone: if
 * they are lost, damaged or of another history, they are made again.
 */
public final class UsageIndex implements AutoCloseable {
    /** The least events in a block. */
    public static final int BLOCK_SIZE = 25_000;

    private static final Logger LOG = LoggerFactory.getLogger(UsageIndex.class);
    private static final long IDLE_PAUSE_MS = 2000;
    private static final long FAULT_PAUSE_MS = 10_000;
    private static final Duration STEP = Duration.ofMillis(50);

    /** Some of the events that follow {@code after}: at most {@code limit}, and none only at the end. */
    public interface Events {
        List<Event> read(long after, int limit);
    }

    private record Asked(long fromMs, long toMs, List<Breakdown> by) {}

    private final Path folder;
    private final Events history;
    private final Function<String, Event.@Nullable Admit> admissions;
    private final Supplier<Chronology> latestChronology;
    private final Sizes sizes;
    private final boolean hasEnded;
    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor(Threads.named("usage"));
    private final Rests rests = new Rests(System.nanoTime());
    private @Nullable Sums sums;

    /** That by which the open sums were made. */
    private Chronology chronology = Chronology.NONE;

    /** Each is kept until its last page is read, so that each page need not sum its edges again. */
    private final Lately<Asked, Report> unfinished;

    private final AtomicBoolean outdated = new AtomicBoolean();
    private volatile boolean closed;

    public UsageIndex(
            Path folder,
            Events history,
            Function<String, Event.@Nullable Admit> admissions,
            Supplier<Chronology> latestChronology,
            int blockSize) {
        this(folder, history, admissions, latestChronology, Sizes.of(blockSize), false);
    }

    /**
     * For a cell that has been restored as another. Nothing will release the leases that its history leaves open, and nobody
     * knows how long they were held. So they count until its last decision or release.
     */
    public static UsageIndex ofLostCell(
            Path folder,
            Events history,
            Function<String, Event.@Nullable Admit> admissions,
            Supplier<Chronology> chronology,
            int blockSize) {
        return new UsageIndex(folder, history, admissions, chronology, Sizes.of(blockSize), true);
    }

    UsageIndex(
            Path folder,
            Events history,
            Function<String, Event.@Nullable Admit> admissions,
            Supplier<Chronology> latestChronology,
            Sizes sizes,
            boolean hasEnded) {
        this.hasEnded = hasEnded;
        this.folder = folder;
        this.history = history;
        this.admissions = admissions;
        this.latestChronology = latestChronology;
        this.sizes = sizes;
        unfinished = new Lately<>(sizes.keptForReports());
    }

    /**
     * Keeps up in the background.
     *
     * @param caughtUp gives the ledger, or null while the replica has not caught up with its cell
     */
    public void start(Supplier<@Nullable LedgerView> caughtUp) {
        schedule(caughtUp, IDLE_PAUSE_MS);
    }

    /** Null if the blocks are still too far behind after that long. A later call goes on from there. */
    public synchronized Usage.@Nullable Page page(UsageRange range, Duration patience) {
        Report.Cursor cursor = range.cursor() == null ? null : Report.Cursor.parse(range.cursor());
        long fromMs = ceilingMs(range.from());
        long toMs = Math.max(fromMs, Math.min(ceilingMs(range.to()), cursor == null ? Long.MAX_VALUE : cursor.toMs()));
        BooleanSupplier timeIsUp = after(patience);
        Asked asked = new Asked(fromMs, toMs, range.breakdowns());
        try {
            Report report = cursor == null ? null : unfinished.take(asked);
            report = report != null ? report : report(asked, timeIsUp);
            if (report == null) {
                return null;
            }
            Usage.Page page =
                    report.prepare(timeIsUp) ? report.page(range.limit(), cursor, after(patience.dividedBy(2))) : null;
            if (page == null || page.next() != null) {
                unfinished.put(asked, report);
            }
            return page;
        } catch (UncheckedIOException damage) {
            startAgain(damage.toString());
            return null;
        }
    }

    /** Has the blocks made again, since any of their events may have changed. It does not wait. */
    public void forget() {
        outdated.set(true);
    }

    @Override
    public void close() {
        closed = true;
        synchronized (this) {
            thread.shutdownNow();
            closeSums();
        }
    }

    private BooleanSupplier after(Duration time) {
        long deadlineNanos = System.nanoTime() + time.toNanos();
        return () -> closed || System.nanoTime() - deadlineNanos >= 0;
    }

    /** Null if the time is up first. */
    private @Nullable Report report(Asked asked, BooleanSupplier timeIsUp) {
        long toMs = asked.toMs;
        follow();
        List<Long> edgesMs = new ArrayList<>(List.of(asked.fromMs));
        for (Period period : undatedPeriods()) {
            long startMs = Math.max(period.fromMs(), edgesMs.get(edgesMs.size() - 1));
            if (startMs < Math.min(period.toMs(), toMs)) {
                edgesMs.addAll(List.of(startMs, Math.min(period.toMs(), toMs)));
            }
        }
        edgesMs.add(toMs);
        Sums open = sums();
        if (!open.reach(toMs, timeIsUp)) {
            return null;
        }
        Map<Long, Edge> edges = new HashMap<>();
        for (long edgeMs : Set.copyOf(edgesMs)) {
            // A later call would not find more edges than these still begun.
            Edge edge = open.edgeAt(edgeMs, hasEnded, edgesMs.size() <= Lately.MOST ? timeIsUp : () -> closed);
            if (edge == null) {
                return null;
            }
            edges.put(edgeMs, edge);
        }
        return new Report(open, asked.by, edgesMs.stream().map(edges::get).toList(), chronology);
    }

    /** By their starts. A guess names only its events, of which a restored history may lack the last. */
    private List<Period> undatedPeriods() {
        List<Period> periods = new ArrayList<>(chronology.undated());
        for (DateCorrection guess : chronology.guessed()) {
            periods.add(new Period(timeMs(guess.afterSeq() + 1), timeMs(guess.lastSeq()) + 1));
        }
        periods.sort(Comparator.comparingLong(Period::fromMs));
        return periods;
    }

    /** Reports correct only a query's events, and this may be any. */
    private long timeMs(long seq) {
        return history.read(seq - 1, 1).stream()
                .mapToLong(
                        event -> event.time().toEpochMilli() + DateCorrection.byMs(chronology.dateCorrections(), seq))
                .findAny()
                .orElse(Long.MAX_VALUE - 1);
    }

    /** One report must go by one chronology. The blocks are checked again if their events count differently by the latest. */
    private void follow() {
        Chronology latest = latestChronology.get();
        if (!latest.dateCorrections().equals(chronology.dateCorrections())
                || !latest.outages().equals(chronology.outages())) {
            closeSums();
        }
        chronology = latest;
    }

    /** Opened late, since only a history that has caught up can tell whether they are its own. */
    private Sums sums() {
        if (closed) {
            throw new IllegalStateException("The replica is stopping.");
        }
        if (outdated.getAndSet(false)) {
            return startAgain("the history was replaced");
        }
        if (sums != null) {
            return sums;
        }
        try {
            sums = open(false);
            return sums.isOfThisHistory() ? sums : startAgain("the history or the rules have changed");
        } catch (UncheckedIOException missing) {
            return startAgain(missing.toString());
        } catch (RuntimeException unchecked) {
            closeSums();
            throw unchecked;
        }
    }

    private Sums startAgain(String why) {
        LOG.debug("Summing up usage from the start: {}", why);
        closeSums();
        sums = open(true);
        return sums;
    }

    private Sums open(boolean anew) {
        return new Sums(Store.open(folder, anew, sizes), new DatedHistory(history, admissions, chronology), sizes);
    }

    private void closeSums() {
        unfinished.clear();
        if (sums != null) {
            sums.close();
            sums = null;
        }
    }

    /** Events have whole milliseconds. */
    private static long ceilingMs(Instant time) {
        return time.isBefore(Instant.EPOCH) ? 0 : time.plusNanos(999_999).toEpochMilli();
    }

    private synchronized void schedule(Supplier<@Nullable LedgerView> caughtUp, long delayMs) {
        if (!closed) {
            var unused = thread.schedule(
                    Errors.logged(() -> schedule(caughtUp, step(caughtUp))), delayMs, TimeUnit.MILLISECONDS);
        }
    }

    /** Does a little of what is due, and returns how long to rest. */
    private synchronized long step(Supplier<@Nullable LedgerView> caughtUp) {
        long start = System.nanoTime();
        try {
            LedgerView ledger = caughtUp.get();
            if (ledger == null) {
                return IDLE_PAUSE_MS;
            }
            boolean more = work(STEP);
            long end = System.nanoTime();
            long restMs = TimeUnit.NANOSECONDS.toMillis(rests.nanosAfter(end - start, ledger.lastSeq(), end));
            return Math.max(more ? 0 : IDLE_PAUSE_MS, restMs);
        } catch (RuntimeException fault) {
            LOG.debug("Usage cannot be summed up now", fault); // A request would meet the same fault, and report it.
            return FAULT_PAUSE_MS;
        }
    }

    /** Does what the background would, without resting. Returns whether more is due after that long. */
    public synchronized boolean work(Duration time) {
        follow();
        unfinished.expire();
        try {
            return sums().work(after(time));
        } catch (UncheckedIOException damage) {
            // No report may ever read what a fold is stuck on.
            outdated.set(true);
            throw damage;
        }
    }
}
