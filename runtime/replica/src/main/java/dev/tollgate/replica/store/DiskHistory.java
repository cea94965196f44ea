package dev.tollgate.replica.store;

import static java.util.Objects.requireNonNull;

import dev.tollgate.ledger.Batch;
import dev.tollgate.ledger.Decided;
import dev.tollgate.ledger.History;
import dev.tollgate.ledger.Snapshot;
import dev.tollgate.model.Event;
import dev.tollgate.model.FeatureLevel;
import dev.tollgate.replica.activity.Activity;
import dev.tollgate.replica.store.HistoryWriter.Appended;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/**
 * A history in RocksDB. A thread of its own writes, and look-ups find each {@link RecentId} on the heap. Only checkpoints of
 * it are durable. One thread appends, and any may read.
 */
public final class DiskHistory implements History, AutoCloseable {
    /** Enough for a few seconds at full speed, so that a checkpoint does not hold up applying. */
    private static final int MAX_UNWRITTEN_EVENTS = 200_000;

    /** The filter of IDs may take this much memory beside the heap, for each byte of it. */
    private static final double FILTER_SHARE = 1.0 / 8;

    private static final int IDS_AT_ONCE = 10_000;
    private static final long REPAIR_PAUSE_MS = 10_000;

    @FunctionalInterface
    private interface Access<T> {
        T on(EventTables tables) throws RocksDBException, IOException;
    }

    /** RocksDB's working copy of a checkpoint. */
    private static final class WorkingCopy {
        final Path folder;
        final EventTables tables;
        volatile Manifest checksums;

        WorkingCopy(Path folder, @Nullable Checkpoint from) throws IOException {
            this.folder = folder;
            checksums = from == null ? Manifest.EMPTY : from.manifest();
            Folders.delete(folder);
            Files.createDirectories(folder);
            if (from != null) {
                from.restoreHistory(folder);
            }
            try {
                tables = new EventTables(folder);
            } catch (RocksDBException fault) {
                throw new IOException(fault.getMessage(), fault);
            }
        }
    }

    private final Consumer<Throwable> onFault;
    private final ExecutorService writer = Executors.newSingleThreadExecutor(Threads.named("history-writer"));
    private final ExecutorService publisher = Executors.newSingleThreadExecutor(Threads.named("history-publisher"));
    private final Semaphore room = new Semaphore(MAX_UNWRITTEN_EVENTS);
    private final ScheduledExecutorService filterLoader =
            Executors.newSingleThreadScheduledExecutor(Threads.named("history-filter"));
    private final Map<String, RecentId> recent = new ConcurrentHashMap<>();
    private final IdFilter filter;
    private final HistoryWriter writing;
    private final Absences absences = new Absences();
    private final ReadWriteLock closing = new ReentrantReadWriteLock();
    private volatile boolean usable = true;
    private volatile WorkingCopy copy;
    private List<Appended> appended = new ArrayList<>();

    /** Replaces {@code folder} by the checkpoint's content. {@code onFault} hears of a failed read or write. */
    public DiskHistory(Path folder, @Nullable Checkpoint from, Consumer<Throwable> onFault) throws IOException {
        this.onFault = onFault;
        Folders.delete(folder);
        copy = new WorkingCopy(folder.resolve("a"), from);
        filter = new IdFilter(copy.tables.aboutHowManyIds(), (long)
                (FILTER_SHARE * Runtime.getRuntime().maxMemory()));
        writing = new HistoryWriter(recent, filter);
        if (filter.needsStoredIds()) {
            filterLoader.execute(() -> loadFilter(""));
        }
    }

    /** A damaged table only holds it up, until the scrub has found and replaced that. */
    private void loadFilter(String from) {
        Optional<List<String>> read = use(open -> {
            try {
                return Optional.of(open.ids(from, IDS_AT_ONCE));
            } catch (RocksDBException damaged) {
                return Optional.empty();
            }
        });
        if (read.isEmpty()) {
            Future<?> unused = filterLoader.schedule(() -> loadFilter(from), REPAIR_PAUSE_MS, TimeUnit.MILLISECONDS);
            return;
        }
        List<String> ids = read.get();
        ids.forEach(filter::addStored);
        if (ids.size() == IDS_AT_ONCE) {
            filterLoader.execute(() -> loadFilter(ids.get(IDS_AT_ONCE - 1)));
        } else {
            filter.hasAllStored();
        }
    }

    @Override
    public void append(Event event) {
        Decided decided = Decided.by(event);
        RecentId about = null;
        if (decided != null) {
            about = new RecentId(decided.decision().id(), event.seq(), decided);
            recent.put(about.id, about);
            absences.remove(about.id);
        } else if (event instanceof Event.Release release) {
            about = recent.computeIfAbsent(release.id(), id -> new RecentId(id, RecentId.STORED, null));
            about.ending = release.cause();
        }
        appended.add(new Appended(event, about));
    }

    /** For events that came from no log. They are stored in the latest form. */
    public void endBatch() {
        endBatch(EncodedBatch.of(Batch.opening(0, 0), FeatureLevel.LATEST), false);
    }

    /**
     * Hands what was appended to the writer, to be stored in the same form as the batch that it came from. Waits only if
     * the writer is far behind.
     *
     * @param answering whether the ledger holds on to these admissions, so that packing them would save no memory
     */
    public void endBatch(EncodedBatch source, boolean answering) {
        if (appended.isEmpty()) {
            return;
        }
        List<Appended> events = appended;
        appended = new ArrayList<>(events.size());
        int permits = Math.min(events.size(), MAX_UNWRITTEN_EVENTS);
        room.acquireUninterruptibly(permits);
        CompletableFuture<?> unused = inTurn(open -> {
                    writing.write(open, events, source, answering);
                    return true;
                })
                .whenComplete((done, fault) -> room.release(permits));
    }

    /** An ID leaves the heap only once the filter and the index have it, so this misses nothing. */
    @Override
    public @Nullable Decided find(String id) {
        requireUsable();
        RecentId about = recent.get(id);
        if (about == null) {
            return filter.mayHave(id) && !absences.contains(id) ? stored(id) : null;
        }
        Decided decided = about.decided();
        if (decided == null) {
            decided = about.seq == RecentId.STORED ? stored(id) : use(open -> open.decidedAt(about.seq));
        }
        return requireNonNull(decided, "a release came with no admission").endedBy(about.ending);
    }

    private @Nullable Decided stored(String id) {
        return use(open -> Optional.ofNullable(open.find(id))).orElse(null);
    }

    /** Spares later look-ups of a new ID the search. It never waits for the disk, so an event loop may call it. */
    public void expect(String id) {
        if (!filter.mayHave(id) || !closing.readLock().tryLock()) {
            return;
        }
        try {
            absences.addIf(id, sought -> usable && !recent.containsKey(sought) && !copy.tables.mayHave(sought));
        } finally {
            closing.readLock().unlock();
        }
    }

    /** Sees every batch that has ended, so it waits for the writer. */
    public List<Event> events(long after, int limit) {
        return read(after, limit, Long.MAX_VALUE);
    }

    /** Like {@link #events}, but it ends early once it is large. */
    public List<Event> page(long after, int limit) {
        return read(after, limit, EventTables.FULL_READ_BYTES);
    }

    private List<Event> read(long after, int limit, long enoughBytes) {
        inTurn(open -> true).join();
        return use(open -> open.read(after, limit, enoughBytes));
    }

    /** Saves the history as it is now, with the ledger that goes with it, without making the caller wait. */
    public CompletableFuture<Checkpoint> checkpoint(Checkpoints into, Position position, Snapshot ledger) {
        return checkpoint(into, position, ledger, null, null);
    }

    public CompletableFuture<Checkpoint> checkpoint(
            Checkpoints into,
            Position position,
            Snapshot ledger,
            Activity.@Nullable Stored activity,
            @Nullable Voters voters) {
        record Draft(Path folder, WorkingCopy of) {}
        return inTurn(open -> {
                    Path folder = into.draft();
                    writing.indexAll(open);
                    open.checkpoint(folder);
                    return new Draft(folder, copy);
                })
                .thenApplyAsync(
                        draft -> use(open -> {
                            if (activity != null) {
                                Checkpoint.writeActivity(draft.folder, activity);
                            }
                            if (voters != null) {
                                Checkpoint.writeVoters(draft.folder, voters);
                            }
                            Checkpoint saved = into.publish(draft.folder, position, ledger, draft.of.checksums);
                            draft.of.checksums = saved.manifest();
                            return saved;
                        }),
                        publisher);
    }

    /**
     * Takes another replica's files in place of its own, and adds the later events. The checkpoint must not be ahead of
     * what was appended. False if those events cannot be read, and then nothing has changed.
     */
    public boolean rebase(Checkpoint good) {
        return CompletableFuture.supplyAsync(() -> rebaseInTurn(good), writer).join();
    }

    private boolean rebaseInTurn(Checkpoint good) {
        WorkingCopy old = copy;
        WorkingCopy fresh =
                use(open -> new WorkingCopy(old.folder.resolveSibling(old.folder.endsWith("a") ? "b" : "a"), good));
        boolean whole = use(open -> caughtUp(fresh.tables, open)) && switchTo(fresh);
        WorkingCopy unused = whole ? old : fresh;
        unused.tables.close();
        return use(open -> {
            Folders.delete(unused.folder);
            return whole;
        });
    }

    private boolean switchTo(WorkingCopy fresh) {
        closing.writeLock().lock();
        try {
            if (usable) {
                copy = fresh;
            }
            return usable;
        } finally {
            closing.writeLock().unlock();
        }
    }

    private boolean caughtUp(EventTables behind, EventTables ahead) {
        try {
            writing.catchUp(behind, ahead);
            return true;
        } catch (RocksDBException damaged) {
            return false;
        }
    }

    private <T> CompletableFuture<T> inTurn(Access<T> access) {
        return CompletableFuture.supplyAsync(() -> use(access), writer);
    }

    /** After one failure everything fails, since a history with a hole could let an ID be decided twice. */
    private <T> T use(Access<T> access) {
        closing.readLock().lock();
        try {
            requireUsable();
            return guarded(access);
        } finally {
            closing.readLock().unlock();
        }
    }

    private void requireUsable() {
        if (!usable) {
            throw new IllegalStateException("The history is closed.");
        }
    }

    private <T> T guarded(Access<T> access) {
        try {
            return access.on(copy.tables);
        } catch (RocksDBException | IOException | RuntimeException | OutOfMemoryError fault) {
            usable = false;
            onFault.accept(fault);
            throw new IllegalStateException("The history has failed.", fault);
        }
    }

    /** Waits for a write or checkpoint that has begun, and drops the rest. */
    @Override
    public void close() {
        usable = false;
        filterLoader.shutdownNow();
        writer.shutdown();
        publisher.shutdown();
        closing.writeLock().lock();
        try {
            copy.tables.close();
        } finally {
            closing.writeLock().unlock();
        }
    }
}
