package dev.tollgate.replica.store;

import static java.util.Objects.requireNonNull;

import dev.tollgate.ledger.Decided;
import dev.tollgate.ledger.Outcome;
import dev.tollgate.ledger.Snapshot;
import dev.tollgate.model.Event;
import dev.tollgate.model.Lease;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/**
 * A checkpoint's history, opened to go on from. Below feature level 5 it is RocksDB's tables, which the last release can
 * read. From then on new events go into segments, and the tables answer for the earlier ones until those are migrated.
 * One thread writes, and any may read.
 */
final class WorkingCopy implements Closeable {

    /** A read that is given the tables, or null if there are none. */
    @FunctionalInterface
    private interface Read<T> {
        T with(@Nullable EventTables tables) throws RocksDBException, IOException;
    }

    /** A checkpoint's folder with the history's files in it. */
    record Draft(Path folder, @Nullable SegmentList list) {}

    final Path folder;

    private final long segmentBytes;
    private final Consumer<Throwable> onFault;
    private final ReadWriteLock dropping = new ReentrantReadWriteLock();
    private volatile @Nullable EventTables tables;
    private volatile @Nullable SegmentStore segments;
    private volatile @Nullable Migration migration;
    private volatile long tablesLastSeq = Long.MAX_VALUE;
    private volatile boolean checkpointHasTables;
    private volatile Manifest checksums;
    private long archivedSeq;

    WorkingCopy(Path folder, @Nullable Checkpoint from, long segmentBytes, Consumer<Throwable> onFault)
            throws IOException {
        this.folder = folder;
        this.segmentBytes = segmentBytes;
        this.onFault = onFault;
        checksums = from == null ? Manifest.EMPTY : from.manifest();
        Folders.delete(folder);
        Files.createDirectories(folder);
        if (from == null) {
            return;
        }
        SegmentList list = SegmentList.in(from.folder());
        if (list == null || list.tablesLastSeq() > 0) {
            from.restoreTables(Files.createDirectory(tablesFolder()));
            openTables();
            checkpointHasTables = true;
        }
        if (list != null) {
            use(SegmentStore.restore(folder, from, list, segmentBytes, onFault), list.tablesLastSeq());
        }
    }

    private Path tablesFolder() {
        return folder.resolve("tables");
    }

    private EventTables openTables() throws IOException {
        EventTables open = tables;
        if (open == null) {
            try {
                open = new EventTables(Files.createDirectories(tablesFolder()));
            } catch (RocksDBException fault) {
                throw HistoryCheck.explained(tablesFolder(), fault);
            }
            tables = open;
        }
        return open;
    }

    private void use(SegmentStore store, long lastInTables) throws IOException {
        EventTables old = tables;
        if (old == null && lastInTables > 0) {
            throw new IOException("The history lacks its first " + lastInTables + " events.");
        }
        segments = store;
        tablesLastSeq = lastInTables;
        if (old != null && lastInTables > 0) {
            Migration begun = new Migration(old, tablesFolder(), lastInTables, store);
            migration = begun;
            begun.start(this::dropTables);
        } else {
            dropTables();
        }
    }

    private void dropTables() throws IOException {
        EventTables old;
        // The monitor comes first, since a draft can take long, and a thread that waits for the lock holds up readers.
        synchronized (this) {
            dropping.writeLock().lock();
            try {
                old = tables;
                tables = null;
            } finally {
                dropping.writeLock().unlock();
            }
            leaveToArchive(archivedSeq);
        }
        if (old != null) {
            old.close();
        }
        Folders.delete(tablesFolder());
    }

    /** With an {@code owner}, these events and all later ones go into segments. */
    void write(List<Event> events, @Nullable EncodedBatch source, @Nullable HistoryOwner owner)
            throws IOException, RocksDBException {
        if (segments == null && owner != null) {
            long before = events.get(0).seq() - 1;
            use(new SegmentStore(folder, owner, before, segmentBytes, onFault), before);
        }
        SegmentStore store = segments;
        if (store == null) {
            openTables().write(events);
        } else {
            store.append(events, BlockPacker.pack(events, source));
        }
    }

    /** A migration finds its place by the segments that it has made, so nothing is dropped until it has ended. */
    synchronized void leaveToArchive(long lastSeq) {
        archivedSeq = lastSeq;
        SegmentStore store = segments;
        if (store != null && tables == null) {
            store.leaveToArchive(lastSeq);
        }
    }

    long trimmedSeq() {
        SegmentStore store = segments;
        return store == null ? 0 : store.trimmedSeq();
    }

    @Nullable
    SegmentStore segments() {
        return segments;
    }

    boolean hasSegments() {
        return segments != null;
    }

    /** True only if memory alone shows that the ID has no decision. */
    boolean tablesRuleOut(String id) {
        if (segments != null || !dropping.readLock().tryLock()) {
            return false;
        }
        try {
            EventTables open = tables;
            return open != null && !open.mayHave(id);
        } finally {
            dropping.readLock().unlock();
        }
    }

    Optional<Decided> find(String id) throws IOException, RocksDBException {
        return read(old -> Optional.ofNullable(find(id, old)));
    }

    private @Nullable Decided find(String id, @Nullable EventTables old) throws IOException, RocksDBException {
        long state = stateOf(id);
        if (old == null || IdState.seq(state) > tablesLastSeq) {
            return state == IdState.UNKNOWN ? null : requireNonNull(segments).decided(id, state);
        }
        Decided decided = old.find(id);
        Lease.State ending = IdState.ending(state);
        return decided == null || ending == null ? decided : new Decided(decided.query(), decided.decision(), ending);
    }

    Optional<Event.Admit> admission(String id) throws IOException, RocksDBException {
        return read(old -> {
            long state = stateOf(id);
            if (old != null && IdState.seq(state) <= tablesLastSeq) {
                return Optional.ofNullable(old.admission(id));
            }
            return state == IdState.UNKNOWN
                    ? Optional.empty()
                    : Optional.ofNullable(requireNonNull(segments).decisionOf(id, state))
                            .map(event -> event instanceof Event.Admit admit ? admit : null);
        });
    }

    /** By the indexes alone. */
    Optional<Outcome.Settled> peek(String id) throws IOException, RocksDBException {
        return read(old -> {
            long state = stateOf(id);
            if (old == null || IdState.seq(state) > tablesLastSeq || IdState.ending(state) != null) {
                return state == IdState.UNKNOWN
                        ? Optional.empty()
                        : Optional.of(new Outcome.Settled(IdState.ending(state)));
            }
            return Optional.ofNullable(old.peek(id));
        });
    }

    /** Those of the IDs that have no decision. None while there are tables. */
    Set<String> surelyNew(List<String> ids) throws IOException {
        SegmentStore store = segments;
        return store == null || tables != null ? new HashSet<>() : store.unknownAmong(ids);
    }

    private long stateOf(String id) throws IOException {
        SegmentStore store = segments;
        return store == null ? IdState.UNKNOWN : store.stateOf(id);
    }

    /** Large events end the page early, so only an empty one marks the end. */
    List<Event> events(long after, int limit) throws IOException, RocksDBException {
        long last = Math.max(after, 0);
        return read(old -> {
            if (old != null && last < tablesLastSeq) {
                return old.read(last, limit);
            }
            SegmentStore store = segments;
            EventPage page = new EventPage(limit);
            if (store != null && last < store.lastSeq() && limit > 0) {
                store.read(last + 1, page);
            }
            return page.events;
        });
    }

    /**
     * The ledger takes an empty page for the start of the history, and would part from those that have the events. So this
     * throws instead. Nothing is left to the archive while a ledger still reads back.
     */
    List<Event> eventsBackFrom(long seq, int limit) throws IOException, RocksDBException {
        return read(old -> {
            if (old != null && seq <= tablesLastSeq) {
                return old.readBack(seq, limit);
            }
            SegmentStore store = segments;
            EventPage page = new EventPage(limit);
            if (store != null && seq > 0 && limit > 0) {
                store.readBack(Math.min(seq, store.lastSeq()), old == null ? 0 : tablesLastSeq, page);
            }
            return page.events;
        });
    }

    private <T> T read(Read<T> read) throws IOException, RocksDBException {
        if (segments != null && tables == null) {
            return read.with(null);
        }
        dropping.readLock().lock();
        try {
            return read.with(tables);
        } finally {
            dropping.readLock().unlock();
        }
    }

    /** Appends the events of {@code ahead} that this one lacks. False if only a later checkpoint would do. */
    boolean catchUpWith(WorkingCopy ahead) throws IOException, RocksDBException {
        SegmentStore store = segments;
        SegmentStore theirs = ahead.segments;
        EventTables theirTables = ahead.tables;
        if (store != null && theirs != null) {
            store.catchUpWith(theirs);
        } else if (store == null && theirs == null && theirTables != null) {
            openTables().catchUpWith(theirTables);
        }
        return (store == null) == (theirs == null);
    }

    /** Nothing may exist at {@code target}. */
    synchronized Draft draft(Path target) throws IOException, RocksDBException {
        SegmentStore store = segments;
        EventTables old = store == null ? openTables() : tables;
        if (old == null) {
            Files.createDirectory(target);
        } else {
            old.checkpoint(target);
        }
        checkpointHasTables = old != null;
        return new Draft(target, store == null ? null : store.linkInto(target, old == null ? 0 : tablesLastSeq));
    }

    Checkpoint publish(Draft draft, Checkpoints into, Position position, Snapshot ledger) throws IOException {
        Checkpoint saved = into.publish(draft.folder, draft.list, position, ledger, checksums);
        checksums = saved.manifest();
        if (draft.list != null) {
            requireNonNull(segments).saved(draft.list);
        }
        return saved;
    }

    boolean hasUnsavedMigration() {
        return checkpointHasTables && tables == null;
    }

    boolean wantsCheckpoint() {
        SegmentStore store = segments;
        return store != null && store.wantsCheckpoint();
    }

    HistorySize size() {
        SegmentStore store = segments;
        Migration moving = migration;
        return store == null ? HistorySize.NONE : store.size(moving == null ? 0 : moving.eventsLeft());
    }

    @Override
    public void close() throws IOException {
        Migration moving = migration;
        if (moving != null) {
            moving.close();
        }
        EventTables old = tables;
        if (old != null) {
            old.close();
        }
        SegmentStore store = segments;
        if (store != null) {
            store.close();
        }
    }
}
