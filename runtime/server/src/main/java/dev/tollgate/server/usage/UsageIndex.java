package dev.tollgate.server.usage;

import dev.tollgate.formats.Binary;
import dev.tollgate.ledger.usage.Meter;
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
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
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
 * Sums a replica's history in blocks, so that a report costs its rows and the events of the two blocks at its edges. It
 * holds nothing for each lease or tenant on the heap. The blocks follow from the history alone: if they are lost,
 * damaged or of another history, they are made again.
 */
public final class UsageIndex implements AutoCloseable {
    /** A block ends at this many events, or changed accounts. It takes about a quarter of a second to sum. */
    public static final int BLOCK_SIZE = 25_000;

    private static final Logger LOG = LoggerFactory.getLogger(UsageIndex.class);
    /**
     * Raise it when the meter counts differently, or the table is laid out differently. The stored blocks are then made
     * again, and also by an earlier release that a replica goes back to.
     */
    private static final int RULES_VERSION = 5;

    private static final int PAGE_EVENTS = 1000;
    private static final long IDLE_PAUSE_MS = 10_000;

    /** In the background it rests this many times as long as it works, and so leaves the cores to the queries. */
    private static final int REST = 19;

    /** Some of the events that follow {@code after}: at most {@code limit}, and none only at the end. */
    public interface Events {
        List<Event> read(long after, int limit);
    }

    private enum Stop {
        TIME_IS_REACHED,
        BLOCK_IS_FULL,
        NO_MORE_EVENTS
    }

    private final Path folder;
    private final Events history;
    private final Function<String, Event.@Nullable Admit> admissions;
    private final Supplier<Chronology> latestChronology;
    private final int blockSize;
    private final boolean hasEnded;
    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor(Threads.named("usage"));
    private @Nullable AccountTable table;

    /** That by which the open table was made. */
    private Chronology chronology = Chronology.NONE;

    /** Of the history's first event, which may have to be fetched from the archive. Null until a block needs it. */
    private @Nullable Integer firstEventHash;

    /** Kept until its last page is read, so that each page need not sum its edges again. */
    private @Nullable Report unfinished;

    private final AtomicBoolean outdated = new AtomicBoolean();
    private volatile boolean closed;

    public UsageIndex(
            Path folder,
            Events history,
            Function<String, Event.@Nullable Admit> admissions,
            Supplier<Chronology> latestChronology,
            int blockSize) {
        this(folder, history, admissions, latestChronology, blockSize, false);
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
        return new UsageIndex(folder, history, admissions, chronology, blockSize, true);
    }

    private UsageIndex(
            Path folder,
            Events history,
            Function<String, Event.@Nullable Admit> admissions,
            Supplier<Chronology> latestChronology,
            int blockSize,
            boolean hasEnded) {
        this.hasEnded = hasEnded;
        this.folder = folder;
        this.history = history;
        this.admissions = admissions;
        this.latestChronology = latestChronology;
        this.blockSize = blockSize;
    }

    /** Keeps up in the background, whenever the replica has caught up with its cell. */
    public void start(BooleanSupplier caughtUp) {
        schedule(caughtUp, IDLE_PAUSE_MS);
    }

    /** Null if the blocks are still too far behind after that long. A later call goes on from there. */
    public synchronized Usage.@Nullable Page page(UsageRange range, Duration patience) {
        Report.Cursor cursor = range.cursor() == null ? null : Report.Cursor.parse(range.cursor());
        long fromMs = ceilingMs(range.from());
        long toMs = Math.max(fromMs, Math.min(ceilingMs(range.to()), cursor == null ? Long.MAX_VALUE : cursor.toMs()));
        try {
            Report report = unfinished;
            if (cursor == null
                    || report == null
                    || report.from().timeMs() != fromMs
                    || report.to().timeMs() != toMs) {
                report = report(fromMs, toMs, System.nanoTime() + patience.toNanos());
                if (report == null) {
                    return null;
                }
            }
            Usage.Page page = report.page(range.breakdowns(), range.limit(), cursor);
            unfinished = page.next() == null ? null : report;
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
            closeTable();
        }
    }

    /** Null if the deadline passes first. The latest edge comes first, since it adds all the blocks that the others need. */
    private @Nullable Report report(long fromMs, long toMs, long deadlineNanos) {
        follow();
        List<Long> edgesMs = new ArrayList<>(List.of(fromMs));
        for (Period period : undatedPeriods()) {
            long startMs = Math.max(period.fromMs(), edgesMs.get(edgesMs.size() - 1));
            if (startMs < Math.min(period.toMs(), toMs)) {
                edgesMs.addAll(List.of(startMs, Math.min(period.toMs(), toMs)));
            }
        }
        edgesMs.add(toMs);
        Map<Long, Report.Totals> totals = new HashMap<>();
        for (long edgeMs : new TreeSet<>(edgesMs).descendingSet()) {
            Report.Totals at = totalsAt(edgeMs, deadlineNanos);
            if (at == null) {
                return null;
            }
            totals.put(edgeMs, at);
        }
        return new Report(edgesMs.stream().map(totals::get).toList(), chronology);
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
        return event(seq).stream()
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
            closeTable();
        }
        chronology = latest;
    }

    /** Adds the blocks that are missing before that time. Null if the deadline passes first. */
    private Report.@Nullable Totals totalsAt(long timeMs, long deadlineNanos) {
        do {
            AccountTable accounts = table();
            Meter.Mark start = accounts.lastBlockBefore(timeMs).end();
            Meter meter = new Meter(
                    start,
                    start.seq() == 0
                            ? null
                            : (Event.Amend) event(start.topologySeq()).get(0),
                    key -> accounts.account(AccountTable.name(key), start.seq()),
                    this::admission,
                    chronology);
            Stop stop = fill(meter, timeMs);
            if (stop != Stop.BLOCK_IS_FULL) {
                long heldUntilMs =
                        hasEnded && stop == Stop.NO_MORE_EVENTS ? meter.mark().timeMs() : timeMs;
                return Report.Totals.of(timeMs, heldUntilMs, accounts, start.seq(), meter);
            }
            accounts.append(
                    new AccountTable.Block(meter.mark(), eventHash(meter.mark())),
                    meter.accounts(),
                    meter.newParents());
        } while (System.nanoTime() - deadlineNanos < 0);
        return null;
    }

    private Event.@Nullable Admit admission(String id) {
        Event.Admit logged = admissions.apply(id);
        return logged == null ? null : (Event.Admit) chronology.correct(logged);
    }

    /** Gives the meter the events before that time, and says why it stopped. */
    private Stop fill(Meter meter, long timeMs) {
        long lastSeq = meter.mark().seq() + blockSize;
        while (true) {
            long after = meter.mark().seq();
            List<Event> page = history.read(after, (int) Math.min(PAGE_EVENTS, lastSeq - after));
            for (Event logged : page) {
                Event event = chronology.correct(logged);
                if (event.concernsAQuery() && event.time().toEpochMilli() >= timeMs) {
                    return Stop.TIME_IS_REACHED;
                }
                meter.add(event);
                if (event.seq() == lastSeq || meter.accounts().size() >= blockSize) {
                    return Stop.BLOCK_IS_FULL;
                }
            }
            if (page.isEmpty()) {
                return Stop.NO_MORE_EVENTS;
            }
        }
    }

    /** Opened late, since only a history that has caught up can tell whether the blocks are its own. */
    private AccountTable table() {
        if (closed) {
            throw new IllegalStateException("The replica is stopping.");
        }
        if (outdated.getAndSet(false)) {
            return startAgain("the history was replaced");
        }
        if (table != null) {
            return table;
        }
        try {
            table = new AccountTable(folder, false);
            AccountTable.Block last = table.lastBlockBefore(Long.MAX_VALUE);
            return last.equals(AccountTable.Block.NONE) || last.lastEventHash() == eventHash(last.end())
                    ? table
                    : startAgain("the history or the rules have changed");
        } catch (UncheckedIOException missing) {
            return startAgain(missing.toString());
        } catch (RuntimeException unchecked) {
            closeTable();
            throw unchecked;
        }
    }

    private AccountTable startAgain(String why) {
        LOG.debug("Summing up usage from the start: {}", why);
        firstEventHash = null;
        closeTable();
        table = new AccountTable(folder, true);
        return table;
    }

    private void closeTable() {
        unfinished = null;
        if (table != null) {
            table.close();
            table = null;
        }
    }

    private List<Event> event(long seq) {
        return history.read(seq - 1, 1);
    }

    /** Of the history up to there, as it is dated and counted. */
    private int eventHash(Meter.Mark end) {
        long seq = end.seq();
        List<Object> dating = new ArrayList<>();
        chronology.dateCorrections().stream()
                .filter(one -> one.afterSeq() < seq)
                .forEach(dating::add);
        chronology.outages().stream().filter(one -> one.fromMs() < end.timeMs()).forEach(dating::add);
        if (firstEventHash == null) {
            firstEventHash = Arrays.hashCode(Binary.encode(event(1)));
        }
        return Objects.hash(
                RULES_VERSION,
                firstEventHash,
                Arrays.hashCode(Binary.encode(event(seq))),
                Arrays.hashCode(Binary.encode(dating)));
    }

    /** Events have whole milliseconds. */
    private static long ceilingMs(Instant time) {
        return time.isBefore(Instant.EPOCH) ? 0 : time.plusNanos(999_999).toEpochMilli();
    }

    private synchronized void schedule(BooleanSupplier caughtUp, long delayMs) {
        if (!closed) {
            var unused = thread.schedule(
                    Errors.logged(() -> schedule(caughtUp, step(caughtUp))), delayMs, TimeUnit.MILLISECONDS);
        }
    }

    /** Adds a block if the history has enough for one. Returns how long to rest. */
    private synchronized long step(BooleanSupplier caughtUp) {
        long start = System.nanoTime();
        try {
            follow();
            if (!caughtUp.getAsBoolean()
                    || event(table().lastBlockBefore(Long.MAX_VALUE).end().seq() + blockSize)
                            .isEmpty()) {
                return IDLE_PAUSE_MS;
            }
            totalsAt(Long.MAX_VALUE, start);
            return REST * TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - start);
        } catch (RuntimeException fault) {
            LOG.debug("Usage cannot be summed up now", fault); // A request would meet the same fault, and report it.
            return IDLE_PAUSE_MS;
        }
    }
}
