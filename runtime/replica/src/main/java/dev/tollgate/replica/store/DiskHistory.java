package dev.tollgate.replica.store;

import dev.tollgate.ledger.Decided;
import dev.tollgate.ledger.History;
import dev.tollgate.ledger.Outcome;
import dev.tollgate.ledger.Snapshot;
import dev.tollgate.model.Event;
import dev.tollgate.model.Footprint;
import dev.tollgate.model.Lease;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/**
 * A history in RocksDB. One thread of its own encodes and another writes, and until then look-ups find the decision on the
 * heap. Only checkpoints of it are durable. One thread appends, and any may read.
 */
public final class DiskHistory implements History, AutoCloseable {
    /** Of events on the heap, so that a checkpoint does not hold up applying. */
    private static final int MAX_UNWRITTEN_BYTES =
            (int) Math.min(256 << 20, Runtime.getRuntime().maxMemory() / 16);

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
                throw HistoryCheck.explained(folder, fault);
            }
        }
    }

    private final Consumer<Throwable> onFault;
    private final ExecutorService encoder = Executors.newSingleThreadExecutor(Threads.named("history-encoder"));
    private final ExecutorService writer = Executors.newSingleThreadExecutor(Threads.named("history-writer"));
    private final ExecutorService publisher = Executors.newSingleThreadExecutor(Threads.named("history-publisher"));
    private final Semaphore room = new Semaphore(MAX_UNWRITTEN_BYTES);
    private final Map<String, Decided> unwrittenDecisions = new ConcurrentHashMap<>();
    private final Map<String, Lease.State> unwrittenEndings = new ConcurrentHashMap<>();
    private final Absences absences = new Absences();
    private final ReadWriteLock closing = new ReentrantReadWriteLock();
    private volatile boolean usable = true;
    private volatile WorkingCopy copy;
    private List<Event> page = new ArrayList<>();

    /** Replaces {@code folder} by the checkpoint's content. {@code onFault} hears of a failed read or write. */
    public DiskHistory(Path folder, @Nullable Checkpoint from, Consumer<Throwable> onFault) throws IOException {
        this.onFault = onFault;
        Folders.delete(folder);
        copy = new WorkingCopy(folder.resolve("a"), from);
    }

    @Override
    public void append(Event event) {
        page.add(event);
        if (event instanceof Event.Admit admit) {
            unwrittenDecisions.put(admit.id(), new Decided(admit.query(), admit.decision(), null));
            absences.remove(admit.id());
        } else if (event instanceof Event.Reject reject) {
            unwrittenDecisions.put(reject.id(), new Decided(reject.query(), reject.decision(), null));
            absences.remove(reject.id());
        } else if (event instanceof Event.Release release) {
            unwrittenEndings.put(release.id(), release.cause());
        }
    }

    @Override
    public Optional<Instant> admittedAt(String id) {
        return inTurn(open -> Optional.ofNullable(open.admission(id))).join().map(Event::time);
    }

    /** Hands what was appended to the writer. Waits only if the writer is far behind. */
    public void endBatch() {
        if (page.isEmpty()) {
            return;
        }
        List<Event> full = page;
        page = new ArrayList<>();
        int permits = (int) Math.min(full.stream().mapToLong(Footprint::of).sum(), MAX_UNWRITTEN_BYTES);
        room.acquireUninterruptibly(permits);
        CompletableFuture<List<byte[]>> encoded =
                CompletableFuture.supplyAsync(() -> EventTables.encode(full), encoder);
        CompletableFuture<?> unused =
                inTurn(open -> write(full, encoded.join())).whenComplete((done, fault) -> room.release(permits));
    }

    private List<Event> write(List<Event> events, List<byte[]> encoded) throws RocksDBException {
        copy.tables.write(events, encoded);
        for (Event event : events) {
            if (event instanceof Event.Admit admit) {
                unwrittenDecisions.remove(admit.id());
            } else if (event instanceof Event.Reject reject) {
                unwrittenDecisions.remove(reject.id());
            } else if (event instanceof Event.Release release) {
                unwrittenEndings.remove(release.id());
            }
        }
        return events;
    }

    /** It looks in the reverse of the order in which the writer moves things, and so misses nothing. */
    @Override
    public @Nullable Decided find(String id) {
        Lease.State ending = unwrittenEndings.get(id);
        Decided decided = unwrittenDecisions.get(id);
        if (decided == null && !absences.contains(id)) {
            decided = use(open -> Optional.ofNullable(open.find(id))).orElse(null);
        }
        return decided == null || ending == null ? decided : new Decided(decided.query(), decided.decision(), ending);
    }

    @Override
    public Outcome.@Nullable Settled peek(String id) {
        Lease.State ending = unwrittenEndings.get(id);
        if (ending != null || unwrittenDecisions.containsKey(id)) {
            return new Outcome.Settled(ending);
        }
        return absences.contains(id)
                ? null
                : use(open -> Optional.ofNullable(open.peek(id))).orElse(null);
    }

    /** It sees only those that {@link #events} has given, or could. */
    public Event.@Nullable Admit admission(String id) {
        return use(open -> Optional.ofNullable(open.admission(id))).orElse(null);
    }

    /** Spares later look-ups of a new ID the search. It never waits for the disk, so an event loop may call it. */
    public void expect(String id) {
        if (!closing.readLock().tryLock()) {
            return;
        }
        try {
            absences.addIf(
                    id, sought -> usable && !unwrittenDecisions.containsKey(sought) && !copy.tables.mayHave(sought));
        } finally {
            closing.readLock().unlock();
        }
    }

    /**
     * Sees every batch that has ended, so it waits for the writer. Large events end the page early, so only an empty
     * one marks the end.
     */
    public List<Event> events(long after, int limit) {
        inTurn(open -> true).join();
        return use(open -> open.read(after, limit));
    }

    @Override
    public List<Event> eventsBackFrom(long seq, int limit) {
        inTurn(open -> true).join();
        return use(open -> open.readBack(seq, limit));
    }

    /** Saves the history as it is now, with the ledger that goes with it, without making the caller wait. */
    public CompletableFuture<Checkpoint> checkpoint(Checkpoints into, Position position, Snapshot ledger) {
        return checkpoint(into, position, ledger, Checkpoint.Extras.NONE);
    }

    public CompletableFuture<Checkpoint> checkpoint(
            Checkpoints into, Position position, Snapshot ledger, Checkpoint.Extras extras) {
        record Draft(Path folder, WorkingCopy of) {}
        return inTurn(open -> {
                    Path folder = into.draft();
                    open.checkpoint(folder);
                    return new Draft(folder, copy);
                })
                .thenApplyAsync(
                        draft -> use(open -> {
                            extras.write(draft.folder);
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

    private static boolean caughtUp(EventTables behind, EventTables ahead) {
        try {
            behind.catchUpWith(ahead);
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
            if (!usable) {
                throw new IllegalStateException("The history is closed.");
            }
            return guarded(access);
        } finally {
            closing.readLock().unlock();
        }
    }

    private <T> T guarded(Access<T> access) {
        try {
            return access.on(copy.tables);
        } catch (RocksDBException | IOException | RuntimeException | Error fault) {
            usable = false;
            onFault.accept(fault);
            throw new IllegalStateException("The history has failed.", fault);
        }
    }

    /** Waits for a write or checkpoint that has begun, and drops the rest. */
    @Override
    public void close() {
        usable = false;
        encoder.shutdown();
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
