package dev.tollgate.replica.store;

import dev.tollgate.ledger.Decided;
import dev.tollgate.model.Event;
import java.io.Closeable;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A history in segments, with its index. It writes in a working folder, and nothing there is durable until a checkpoint
 * has linked it. One thread appends, and any may read.
 */
final class SegmentStore implements Closeable {
    /** The footer of a full segment takes up to 128 KiB. */
    private static final int CACHED_FOOTERS = 64;

    /** Checkpoints that only free the disk sooner take at most this share of the time. */
    private static final int REST_PER_CHECKPOINT = 30;

    private final Path folder;
    private final HistoryOwner owner;
    private final long segmentBytes;
    private final IdIndex index;
    private final HashIndex hashes;
    private final Trimmer trimmer;
    private final NavigableMap<Long, LocalSegment> byFirstSeq = new ConcurrentSkipListMap<>();
    private final AtomicReferenceArray<@Nullable SegmentReader> readers = new AtomicReferenceArray<>(CACHED_FOOTERS);
    private volatile SegmentWriter open;

    /** Those that the last checkpoint has put into the folder that all checkpoints share. */
    private volatile Set<HistoryFile> filed = Set.of();

    /** They wait for {@link LocalCopies} to drop them. After a restart, the next trim finds them again. */
    private List<LocalSegment> unneeded = List.of();

    /** Dropped files stay on the disk until both checkpoints that a replica keeps are newer. */
    private int checkpointsOwed;

    private long draftedNanos;
    private long restUntilNanos = System.nanoTime();

    /** An empty one, which begins after that event. */
    SegmentStore(Path folder, HistoryOwner owner, long lastSeq, long segmentBytes, Consumer<Throwable> onFault)
            throws IOException {
        this(folder, owner, lastSeq + 1, lastSeq, segmentBytes, onFault);
    }

    private SegmentStore(
            Path folder,
            HistoryOwner owner,
            long openFirstSeq,
            long lastSeq,
            long segmentBytes,
            Consumer<Throwable> onFault)
            throws IOException {
        this.folder = folder;
        this.owner = owner;
        this.segmentBytes = segmentBytes;
        open = new SegmentWriter(folder, owner, openFirstSeq);
        index = new IdIndex(folder, owner, lastSeq, onFault);
        index.sealedUpTo(openFirstSeq - 1);
        hashes = new HashIndex(folder, owner);
        trimmer = new Trimmer(this, hashes, onFault);
    }

    static SegmentStore restore(
            Path folder, Checkpoint from, SegmentList list, long segmentBytes, Consumer<Throwable> onFault)
            throws IOException {
        HistoryFile tail = list.open();
        SegmentStore store =
                new SegmentStore(folder, list.owner(), tail.firstSeq(), tail.lastSeq(), segmentBytes, onFault);
        if (!list.hashRuns().isEmpty()) {
            store.index.awaitArchivedSeq();
        }
        Set<HistoryFile> shared = new HashSet<>();
        try {
            store.open.copy(from.path(SegmentList.OPEN_SEGMENT), tail);
            for (HistoryFile segment : list.segments()) {
                store.byFirstSeq.put(segment.firstSeq(), new LocalSegment(segment, store.keep(from, segment, shared)));
            }
            for (HistoryFile run : list.runs()) {
                store.index.add(new IdRun(store.keep(from, run, shared), list.owner(), run));
            }
            for (HistoryFile run : list.hashRuns()) {
                store.hashes.add(new HashRun(store.keep(from, run, shared), list.owner(), run));
            }
        } catch (IOException | RuntimeException fault) {
            store.close();
            throw fault;
        }
        store.filed = shared;
        return store;
    }

    /** A checkpoint that was copied for a repair holds its files itself, and is about to be deleted. */
    private Path keep(Checkpoint from, HistoryFile file, Set<HistoryFile> shared) throws IOException {
        Path path = from.path(file.name());
        if (path.startsWith(from.folder())) {
            return Files.createLink(folder.resolve(file.name()), path);
        }
        shared.add(file);
        return path;
    }

    long lastSeq() {
        return open.lastSeq();
    }

    void append(List<Event> events, List<EventBlock> blocks) throws IOException {
        int indexed = 0;
        for (EventBlock block : blocks) {
            open.append(block);
            if (isFull(open)) {
                add(open.seal(), open.file());
                open = newSegment(open.lastSeq() + 1);
                int sealed = (int) (block.lastSeq() - events.get(0).seq() + 1);
                index.sealedUpTo(block.lastSeq());
                index.add(events.subList(indexed, sealed));
                index.flush(block.lastSeq());
                indexed = sealed;
            }
        }
        // Only now, so that a reader finds what the index points to.
        index.add(events.subList(indexed, events.size()));
    }

    SegmentWriter newSegment(long firstSeq) throws IOException {
        return new SegmentWriter(folder, owner, firstSeq);
    }

    /** It depends on the log alone, so that a cell's replicas seal the same files, and a repair copies few. */
    boolean isFull(SegmentWriter segment) {
        return segment.sizeBytes() >= segmentBytes;
    }

    private void add(HistoryFile segment, Path path) {
        byFirstSeq.put(segment.firstSeq(), new LocalSegment(segment, path));
    }

    /** Takes a segment of earlier events, and their IDs. A checkpoint gets both or neither. */
    void addMigrated(SegmentWriter segment, IdTable ids) throws IOException {
        HistoryFile sealed = segment.seal();
        IdRun run = ids.write(folder, owner, sealed.firstSeq(), sealed.lastSeq());
        synchronized (this) {
            add(sealed, segment.file());
            index.add(run);
        }
    }

    /** The last event that has been migrated, of tables that end with {@code tablesLastSeq}. */
    long migratedSeq(long tablesLastSeq) {
        Map.Entry<Long, LocalSegment> last = byFirstSeq.floorEntry(tablesLastSeq);
        return last == null ? 0 : last.getValue().listed().lastSeq();
    }

    /** Returns an {@link IdState}. */
    long stateOf(String id) throws IOException {
        return index.get(id);
    }

    boolean needsPages(String id) throws IOException {
        return index.needsPages(id);
    }

    Set<String> unknownAmong(List<String> ids) throws IOException {
        long[] states = index.getAll(ids);
        Set<String> unknown = new HashSet<>(2 * ids.size());
        for (int at = 0; at < states.length; at++) {
            if (states[at] == IdState.UNKNOWN) {
                unknown.add(ids.get(at));
            }
        }
        return unknown;
    }

    List<ArchivedId> archivedLike(String id) throws IOException {
        return hashes.matches(id);
    }

    /** Null if the ID has just been left to the archive. */
    @Nullable
    Decided decided(String id, long state) throws IOException {
        Event decision = decisionOf(id, state);
        return decision == null ? null : IdState.decided(id, state, decision);
    }

    /** The event that admits or rejects it. Null if the ID has just been left to the archive. */
    @Nullable
    Event decisionOf(String id, long state) throws IOException {
        List<Event> found = new ArrayList<>();
        read(IdState.seq(state), event -> !found.add(event));
        if (found.isEmpty() && IdState.seq(state) <= trimmedSeq()) {
            return null;
        }
        return IdState.requireDecision(id, state, found.isEmpty() ? null : found.get(0));
    }

    /** Gives the events from that one back to the one after {@code afterSeq}, while the reader wants more. */
    void readBack(long fromSeq, long afterSeq, Predicate<Event> reader) throws IOException {
        for (long next = fromSeq; next > afterSeq; ) {
            List<EventBlock> blocks = blocksFrom(next);
            if (blocks.isEmpty()) {
                throw new IOException("Only the archive has event " + next + ".");
            }
            EventBlock block = blocks.get(0);
            for (List<Event> events = block.events(); next >= block.firstSeq(); next--) {
                if (!reader.test(events.get((int) (next - block.firstSeq())))) {
                    return;
                }
            }
        }
    }

    /** Gives the events from that one on, while the reader wants more, and until one is only in the archive. */
    void read(long fromSeq, Predicate<Event> reader) throws IOException {
        for (long next = fromSeq; next <= lastSeq(); ) {
            List<EventBlock> blocks = blocksFrom(next);
            if (blocks.isEmpty()) {
                return;
            }
            for (EventBlock block : blocks) {
                if (!block.read(next, reader)) {
                    return;
                }
                next = block.lastSeq() + 1;
            }
        }
    }

    /** The block of that event, and a few after it. None if only the archive has it. */
    List<EventBlock> blocksFrom(long seq) throws IOException {
        SegmentWriter last = open;
        if (seq >= last.firstSeq()) {
            return last.readerAt(seq).blocksFrom(seq);
        }
        LocalSegment segment = sealedWith(seq);
        if (segment == null && seq > trimmedSeq()) {
            throw new IOException("No segment holds event " + seq + ".");
        }
        try {
            return segment == null ? List.of() : readerOf(segment).blocksFrom(seq);
        } catch (FileNotFoundException | NoSuchFileException gone) {
            if (sealedWith(seq) != null) {
                throw gone;
            }
            return List.of();
        }
    }

    @Nullable
    LocalSegment sealedWith(long seq) {
        Map.Entry<Long, LocalSegment> before = byFirstSeq.floorEntry(seq);
        return before == null || before.getValue().listed().lastSeq() < seq ? null : before.getValue();
    }

    private SegmentReader readerOf(LocalSegment segment) throws IOException {
        int slot = (int) (segment.listed().checksum().crc32c() % CACHED_FOOTERS);
        SegmentReader reader = readers.get(slot);
        if (reader == null || reader.firstSeq() != segment.listed().firstSeq()) {
            reader = SegmentReader.sealed(new SegmentBytes.OnDisk(segment.path()), owner, segment.listed());
            readers.set(slot, reader);
        }
        return reader;
    }

    /** Whether the event is in the unsealed segment, or the one before it. */
    boolean isRecent(long seq) {
        long firstOpen = open.firstSeq();
        LocalSegment before = sealedWith(firstOpen - 1);
        return seq >= (before == null ? firstOpen : before.listed().firstSeq());
    }

    long trimmedSeq() {
        return hashes.lastSeq();
    }

    void leaveToArchive(long lastSeq) {
        index.archivedUpTo(lastSeq);
        trimmer.allowUpTo(lastSeq);
    }

    /** Keeps only a hash of the IDs that were settled by that event, and finds the segments that no live lease needs. */
    void trim(long archivedSeq, BooleanSupplier stopped) throws IOException {
        List<IdRun> oldest = index.takeOldest(trimmedSeq(), archivedSeq);
        IndexSplit split = oldest.isEmpty() ? null : IndexSplit.of(oldest, trimmedSeq() + 1, folder, owner, stopped);
        if (split == null) {
            return;
        }
        takeUp(split);
        index.discard(oldest);
    }

    /** A checkpoint gets all of it or none. Readers look in the reverse of this order, and so miss no ID. */
    private synchronized void takeUp(IndexSplit split) {
        hashes.add(split.settled());
        index.replace(split.parts(), split.live());
        unneeded = byFirstSeq.values().stream()
                .filter(segment -> segment.listed().lastSeq() <= trimmedSeq()
                        && split.liveSeqs()
                                .subSet(
                                        segment.listed().firstSeq(),
                                        segment.listed().lastSeq() + 1)
                                .isEmpty())
                .toList();
        checkpointsOwed = 2;
    }

    List<LocalSegment> sealed() {
        return List.copyOf(byFirstSeq.values());
    }

    synchronized List<LocalSegment> unneeded() {
        return unneeded.stream()
                .filter(segment -> trimmer.allows(segment.listed().lastSeq()))
                .toList();
    }

    /** False if it must stay after all, as during a repair. */
    synchronized boolean drop(LocalSegment segment) throws IOException {
        if (!unneeded().contains(segment)) {
            return false;
        }
        unneeded = unneeded.stream().filter(other -> !other.equals(segment)).toList();
        byFirstSeq.remove(segment.listed().firstSeq());
        checkpointsOwed = 2;
        Folders.deleteIfIn(folder, segment.path());
        return true;
    }

    synchronized boolean wantsCheckpoint() {
        return checkpointsOwed > 0 && System.nanoTime() - restUntilNanos > 0;
    }

    /** Appends the blocks of {@code ahead} that this one lacks. A checkpoint never falls within a block. */
    void catchUpWith(SegmentStore ahead) throws IOException {
        while (lastSeq() < ahead.lastSeq()) {
            List<EventBlock> blocks = ahead.blocksFrom(lastSeq() + 1);
            if (blocks.isEmpty()) {
                throw new NoSuchFileException("the archived segment of event " + (lastSeq() + 1));
            }
            for (EventBlock block : blocks) {
                append(block.events(), List.of(block));
            }
        }
    }

    /** Links what is new into a checkpoint's draft, and lists all. */
    synchronized SegmentList linkInto(Path draft, long tablesLastSeq) throws IOException {
        draftedNanos = System.nanoTime();
        checkpointsOwed = Math.max(0, checkpointsOwed - 1);
        index.flush(lastSeq());
        List<HistoryFile> segments = new ArrayList<>();
        for (LocalSegment segment : byFirstSeq.values()) {
            segments.add(segment.listed());
            if (!filed.contains(segment.listed())) {
                Files.createLink(draft.resolve(segment.listed().name()), segment.path());
            }
        }
        Files.createLink(draft.resolve(SegmentList.OPEN_SEGMENT), open.file());
        return new SegmentList(
                owner,
                tablesLastSeq,
                segments,
                open.written(),
                index.linkInto(draft, filed),
                hashes.linkInto(draft, filed));
    }

    synchronized void saved(SegmentList list) {
        restUntilNanos = System.nanoTime() + REST_PER_CHECKPOINT * (System.nanoTime() - draftedNanos);
        filed = list.sealed().collect(Collectors.toSet());
    }

    HistorySize size(long unmigratedEvents) {
        List<HistoryFile> segments =
                byFirstSeq.values().stream().map(LocalSegment::listed).toList();
        List<HistoryFile> runs = index.listed();
        return new HistorySize(
                segments.size(),
                bytesOf(segments) + open.sizeBytes(),
                runs.size(),
                bytesOf(runs),
                unmigratedEvents,
                hashes.listed().stream().mapToLong(HistoryFile::hashes).sum(),
                bytesOf(hashes.listed()));
    }

    private static long bytesOf(List<HistoryFile> files) {
        return files.stream().mapToLong(file -> file.checksum().bytes()).sum();
    }

    @Override
    public void close() throws IOException {
        trimmer.close();
        try (index;
                hashes) {
            open.close();
        }
    }
}
