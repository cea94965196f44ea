package dev.tollgate.replica.store;

import dev.tollgate.ledger.Batch;
import dev.tollgate.ledger.Decided;
import dev.tollgate.ledger.DecisionCodec;
import dev.tollgate.ledger.Entry;
import dev.tollgate.ledger.History;
import dev.tollgate.ledger.Outcome;
import dev.tollgate.ledger.Snapshot;
import dev.tollgate.model.Event;
import dev.tollgate.model.Footprint;
import dev.tollgate.model.Lease;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import org.apache.ratis.util.IOUtils;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A replica's history. A thread of its own writes to the {@link WorkingCopy}, and until then look-ups find the decision on the
 * heap. Only checkpoints of it are durable. One thread appends, and any may read.
 */
public final class DiskHistory implements History, AutoCloseable {
    public static final long SEGMENT_BYTES = 64 << 20;

    private static final Logger LOG = LoggerFactory.getLogger(DiskHistory.class);

    /** Of events on the heap, so that a checkpoint does not hold up applying. */
    private static final int MAX_UNWRITTEN_BYTES =
            (int) Math.min(256 << 20, Runtime.getRuntime().maxMemory() / 16);

    /** Waking the writer costs as much as writing twenty events, so they gather until there are so many, or for so long. */
    private static final int EVENTS_WORTH_WAKING = 1024;

    private static final long LONGEST_GATHERING_MS = 100;

    /** One batch's events, and the {@link #room} that they take. */
    private record Ended(
            List<Event> events,
            @Nullable EncodedBatch source,
            @Nullable HistoryOwner owner,
            int permits) {}

    @FunctionalInterface
    private interface Access<T> {
        T on(WorkingCopy copy) throws RocksDBException, IOException;
    }

    @FunctionalInterface
    interface SegmentAccess<T> {
        T on(SegmentStore segments) throws IOException;
    }

    private final long segmentBytes;
    private final Consumer<Throwable> onFault;
    private final ScheduledThreadPoolExecutor writer =
            new ScheduledThreadPoolExecutor(1, Threads.named("history-writer"));
    private final ExecutorService publisher = Executors.newSingleThreadExecutor(Threads.named("history-publisher"));
    private final Semaphore room = new Semaphore(MAX_UNWRITTEN_BYTES);
    private final Map<String, Decided> unwrittenDecisions = new ConcurrentHashMap<>();
    private final Map<String, Lease.State> unwrittenEndings = new ConcurrentHashMap<>();
    private final Absences absences = new Absences();
    private final ReadWriteLock closing = new ReentrantReadWriteLock();
    private volatile boolean usable = true;
    private volatile WorkingCopy copy;

    /** Batches that the writer has yet to be given. This object's monitor guards them, and the two fields below. */
    private List<Ended> gathered = new ArrayList<>();

    private int gatheredEvents;
    private boolean isHandOverScheduled;

    /** Only the thread that appends uses it. */
    private Set<String> surelyNew = new HashSet<>();

    private List<Event> page = new ArrayList<>();
    private @Nullable HistoryOwner owner;
    private volatile long archivedSeq;

    /** Replaces {@code folder} by the checkpoint's content. {@code onFault} hears of a failed read or write. */
    public DiskHistory(Path folder, @Nullable Checkpoint from, Consumer<Throwable> onFault) throws IOException {
        this(folder, from, SEGMENT_BYTES, onFault);
    }

    public DiskHistory(Path folder, @Nullable Checkpoint from, long segmentBytes, Consumer<Throwable> onFault)
            throws IOException {
        this.segmentBytes = segmentBytes;
        this.onFault = onFault;
        writer.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
        Folders.delete(folder);
        copy = new WorkingCopy(folder.resolve("a"), from, segmentBytes, onFault);
    }

    /** The batch that ends next, and all later ones, go into segments, which the last release cannot read. */
    public void useSegments(HistoryOwner ofSegments) {
        owner = ofSegments;
    }

    @Override
    public void append(Event event) {
        page.add(event);
        if (event instanceof Event.Admit admit) {
            decided(admit.id(), new Decided(admit.query(), admit.decision(), null));
        } else if (event instanceof Event.Reject reject) {
            decided(reject.id(), new Decided(reject.query(), reject.decision(), null));
        } else if (event instanceof Event.Release release) {
            unwrittenEndings.put(release.id(), release.cause());
        }
    }

    private void decided(String id, Decided decided) {
        unwrittenDecisions.put(id, decided);
        absences.remove(id);
        surelyNew.remove(id);
    }

    /** Each look-up misses the processor's cache in every run of the index. Those of a whole batch can wait side by side. */
    @Override
    public void lookAhead(Batch batch) {
        List<String> ids = new ArrayList<>();
        for (Entry entry : batch.entries()) {
            String id = entry instanceof Entry.Admit admit
                    ? admit.query().id()
                    : entry instanceof Entry.Reject reject ? reject.decision().id() : null;
            // In the same order as find.
            if (id != null && !unwrittenDecisions.containsKey(id)) {
                ids.add(id);
            }
        }
        surelyNew = ids.isEmpty() ? new HashSet<>() : use(open -> open.surelyNew(ids));
    }

    @Override
    public boolean isSurelyNew(String id) {
        return surelyNew.contains(id);
    }

    @Override
    public DecisionCodec codec() {
        return new LeaseCodec();
    }

    /** It is asked only about leases that are held, whose segments are never left to the archive. */
    @Override
    public Optional<Instant> admittedAt(String id) {
        return inTurn(open -> open.admission(id)).join().map(Event::time);
    }

    public void endBatch() {
        endBatch(null);
    }

    /** Hands what was appended to the writer, with the batch that made it. Waits only if the writer is far behind. */
    public void endBatch(@Nullable EncodedBatch source) {
        if (page.isEmpty()) {
            return;
        }
        List<Event> full = page;
        page = new ArrayList<>();
        long bytes = source == null
                ? 0
                : source.bytes().length
                        + 2 * Footprint.OBJECT_BYTES * source.batch().entries().size();
        for (Event event : full) {
            bytes += Footprint.of(event);
        }
        int permits = (int) Math.min(bytes, MAX_UNWRITTEN_BYTES);
        if (!room.tryAcquire(permits)) {
            handOver();
            room.acquireUninterruptibly(permits);
        }
        gather(new Ended(full, source, owner, permits));
    }

    private synchronized void gather(Ended batch) {
        gathered.add(batch);
        gatheredEvents += batch.events.size();
        if (gatheredEvents >= EVENTS_WORTH_WAKING) {
            handOver();
        } else if (!isHandOverScheduled) {
            isHandOverScheduled = true;
            Future<?> unused = writer.schedule(this::handOverWhenDue, LONGEST_GATHERING_MS, TimeUnit.MILLISECONDS);
        }
    }

    private synchronized void handOverWhenDue() {
        isHandOverScheduled = false;
        handOver();
    }

    private synchronized void handOver() {
        if (gathered.isEmpty()) {
            return;
        }
        List<Ended> batches = gathered;
        gathered = new ArrayList<>();
        gatheredEvents = 0;
        CompletableFuture<?> unused = CompletableFuture.supplyAsync(() -> use(open -> write(batches, open)), writer)
                .whenComplete((done, fault) -> batches.forEach(batch -> room.release(batch.permits)));
    }

    private boolean write(List<Ended> batches, WorkingCopy open) throws IOException, RocksDBException {
        for (Ended batch : batches) {
            open.write(batch.events, batch.source, batch.owner);
            written(batch.events);
        }
        return true;
    }

    private void written(List<Event> events) {
        for (Event event : events) {
            if (event instanceof Event.Admit admit) {
                unwrittenDecisions.remove(admit.id());
            } else if (event instanceof Event.Reject reject) {
                unwrittenDecisions.remove(reject.id());
            } else if (event instanceof Event.Release release) {
                unwrittenEndings.remove(release.id());
            }
        }
    }

    /** It looks in the reverse of the order in which the writer moves things, and so misses nothing. */
    @Override
    public @Nullable Decided find(String id) {
        Lease.State ending = unwrittenEndings.get(id);
        Decided decided = unwrittenDecisions.get(id);
        if (decided == null && !absences.contains(id)) {
            decided = use(open -> open.find(id)).orElse(null);
        }
        return decided == null || ending == null ? decided : new Decided(decided.query(), decided.decision(), ending);
    }

    @Override
    public Outcome.@Nullable Settled peek(String id) {
        Lease.State ending = unwrittenEndings.get(id);
        if (ending != null || unwrittenDecisions.containsKey(id)) {
            return new Outcome.Settled(ending);
        }
        return absences.contains(id) ? null : use(open -> open.peek(id)).orElse(null);
    }

    /** Whether {@link #peek} might wait for a page of the index. Once any thread has peeked, it does not for a while. */
    public boolean mayWaitForDisk(String id) {
        return inSegments(store -> store.needsPages(id), false);
    }

    /** It sees only those that {@link #events} has given, or could. Null also if the ID has been left to the archive. */
    public Event.@Nullable Admit admission(String id) {
        return use(open -> open.admission(id)).orElse(null);
    }

    /** Spares later look-ups of a new ID the search of the tables. It never waits for the disk, so an event loop may call it. */
    public void expect(String id) {
        if (copy.hasSegments() || !closing.readLock().tryLock()) {
            return;
        }
        try {
            absences.addIf(
                    id, sought -> usable && !unwrittenDecisions.containsKey(sought) && copy.tablesRuleOut(sought));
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
        return use(open -> open.events(after, limit));
    }

    /**
     * Lets the history forget the IDs that were settled by that event, and drop their segments. It takes effect after the
     * checkpoints that have been asked for, since the log that follows those may still need the IDs. Zero stops it.
     */
    public void leaveToArchive(long lastSeq) {
        if (lastSeq != archivedSeq) {
            archivedSeq = lastSeq;
            CompletableFuture<?> unused = inTurn(open -> {
                open.leaveToArchive(lastSeq);
                return true;
            });
        }
    }

    /** What {@link #leaveToArchive} was last given. */
    public long leftToArchive() {
        return archivedSeq;
    }

    /** The archived IDs that have this one's hash. None shows that an ID which {@link #find} has just lacked is new. */
    public List<ArchivedId> archivedLike(String id) {
        return copy.trimmedSeq() == 0 ? List.of() : inSegments(store -> store.archivedLike(id), List.of());
    }

    /** Up to this event, an empty page of {@link #events} means that only the archive has them. */
    public long trimmedSeq() {
        return copy.trimmedSeq();
    }

    <T> T inSegments(SegmentAccess<T> access, T ifNone) {
        return use(open -> {
            SegmentStore store = open.segments();
            return store == null ? ifNone : access.on(store);
        });
    }

    /** Whether a checkpoint would free the disk of archived files. */
    public boolean wantsCheckpoint() {
        return copy.wantsCheckpoint();
    }

    public boolean hasSegments() {
        return copy.hasSegments();
    }

    public HistorySize size() {
        return copy.size();
    }

    /** Whether the latest checkpoint holds tables that the next would be rid of. */
    public boolean hasUnsavedMigration() {
        return copy.hasUnsavedMigration();
    }

    @Override
    public List<Event> eventsBackFrom(long seq, int limit) {
        inTurn(open -> true).join();
        return use(open -> open.eventsBackFrom(seq, limit));
    }

    /** Saves the history as it is now, with the ledger that goes with it, without making the caller wait. */
    public CompletableFuture<Checkpoint> checkpoint(Checkpoints into, Position position, Snapshot ledger) {
        return checkpoint(into, position, ledger, Checkpoint.Extras.NONE);
    }

    public CompletableFuture<Checkpoint> checkpoint(
            Checkpoints into, Position position, Snapshot ledger, Checkpoint.Extras extras) {
        record Drafted(WorkingCopy.Draft draft, WorkingCopy of) {}
        return inTurn(open -> new Drafted(open.draft(into.draft()), open))
                .thenApplyAsync(
                        drafted -> use(open -> {
                            extras.write(drafted.draft.folder());
                            return drafted.of.publish(drafted.draft, into, position, ledger);
                        }),
                        publisher);
    }

    /**
     * Takes another replica's files in place of its own, and adds the later events. The checkpoint must not be ahead of
     * what was appended. False if those events cannot be read, and then nothing has changed.
     */
    public boolean rebase(Checkpoint good) {
        handOver();
        return CompletableFuture.supplyAsync(() -> rebaseInTurn(good), writer).join();
    }

    private boolean rebaseInTurn(Checkpoint good) {
        WorkingCopy old = copy;
        WorkingCopy fresh = use(open -> new WorkingCopy(
                old.folder.resolveSibling(old.folder.endsWith("a") ? "b" : "a"), good, segmentBytes, onFault));
        boolean whole = use(open -> caughtUp(fresh, open)) && switchTo(fresh);
        WorkingCopy unused = whole ? old : fresh;
        IOUtils.cleanup(LOG, unused);
        return use(open -> {
            Folders.delete(unused.folder);
            return whole;
        });
    }

    private boolean switchTo(WorkingCopy fresh) {
        closing.writeLock().lock();
        try {
            // A reader that has missed an ID in the index of one copy goes on to the archived IDs of the next.
            if (!usable || fresh.trimmedSeq() < copy.trimmedSeq()) {
                return false;
            }
            copy = fresh;
            return true;
        } finally {
            closing.writeLock().unlock();
        }
    }

    private static boolean caughtUp(WorkingCopy behind, WorkingCopy ahead) throws IOException {
        try {
            return behind.catchUpWith(ahead);
        } catch (RocksDBException | DamagedFileException | NoSuchFileException | FileNotFoundException damaged) {
            return false;
        }
    }

    /** After every batch that has ended, and before any that has not. */
    private synchronized <T> CompletableFuture<T> inTurn(Access<T> access) {
        handOver();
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
            return access.on(copy);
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
        writer.shutdown();
        publisher.shutdown();
        closing.writeLock().lock();
        try {
            IOUtils.cleanup(LOG, copy);
        } finally {
            closing.writeLock().unlock();
        }
    }
}
