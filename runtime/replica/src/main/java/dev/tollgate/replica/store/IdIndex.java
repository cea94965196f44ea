package dev.tollgate.replica.store;

import dev.tollgate.model.Event;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Maps every ID in the segments to its {@link IdState}. New entries gather on the heap, and are then written as a sorted
 * run. Neighbouring runs are merged in the background, so their number grows with the logarithm of the history.
 * One thread adds events, and any may read.
 */
final class IdIndex implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(IdIndex.class);

    /** A merge must give a run this many times its largest part. That bounds how often a key is written again. */
    private static final int LEAST_GROWTH = 6;

    /** So that small merges go on beside one that takes minutes. */
    private static final int MERGES_AT_ONCE = 2;

    /** So that look-ups stay quick at a replica that takes long to match its leader. */
    private static final int MOST_RUNS_HELD = 100;

    /** Their lines of every filter stay in the processor's cache. */
    private static final int KEYS_AT_ONCE = 32;

    private final Path folder;
    private final HistoryOwner owner;
    private final Consumer<Throwable> onFault;
    private final ExecutorService mergers =
            Executors.newFixedThreadPool(MERGES_AT_ONCE, Threads.named("history-merger"));
    private final ReadWriteLock lock = new ReentrantReadWriteLock();
    private final IdTable recent = new IdTable();
    private final SearchCache searches = new SearchCache();
    private final Set<IdRun> merging = new HashSet<>();

    /** In order. Whoever replaces the list holds this object's monitor, and the write lock. */
    private volatile List<IdRun> runs = List.of();

    private long recentFirstSeq;
    private long sealedSeq;
    private long archivedSeq;
    private boolean awaitsArchivedSeq;
    private volatile boolean closed;

    /** {@code lastSeq} is the last event that its first runs will cover. New runs are written in {@code folder}. */
    IdIndex(Path folder, HistoryOwner owner, long lastSeq, Consumer<Throwable> onFault) {
        this.folder = folder;
        this.owner = owner;
        this.onFault = onFault;
        recentFirstSeq = lastSeq + 1;
    }

    long get(String id) throws IOException {
        return getAll(List.of(id))[0];
    }

    /** Whether {@link #get} might read a page. */
    boolean needsPages(String id) throws IOException {
        if (runs.isEmpty()) {
            return false;
        }
        IdKey key = IdKey.of(id);
        lock.readLock().lock();
        try {
            for (int at = 0; at < runs.size() && !closed; at++) {
                if (runs.get(at).mayHave(key) && !searches.has(runs.get(at), key)) {
                    return true;
                }
            }
            return false;
        } finally {
            lock.readLock().unlock();
        }
    }

    long[] getAll(List<String> ids) throws IOException {
        IdKey[] keys = new IdKey[ids.size()];
        Arrays.setAll(keys, at -> IdKey.of(ids.get(at)));
        long[] states = new long[keys.length];
        for (int from = 0; from < keys.length; from += KEYS_AT_ONCE) {
            get(keys, from, Math.min(keys.length, from + KEYS_AT_ONCE), states);
        }
        return states;
    }

    private void get(IdKey[] keys, int from, int to, long[] states) throws IOException {
        lock.readLock().lock();
        try {
            if (closed) {
                throw new IllegalStateException("The index is closed.");
            }
            List<IdRun> all = runs;
            // Java has no prefetch. These loads depend on nothing, so the processor waits for many of them at once.
            for (int key = from; key < to; key++) {
                states[key] = recent.touch(keys[key]);
            }
            for (int at = 0; at < all.size(); at++) {
                IdRun run = all.get(at);
                for (int key = from; key < to; key++) {
                    states[key] += run.touch(keys[key]);
                }
            }
            for (int key = from; key < to; key++) {
                long state = recent.get(keys[key]);
                for (int at = all.size() - 1; at >= 0 && !IdState.isComplete(state); at--) {
                    state = IdState.combine(state, searches.get(all.get(at), keys[key]));
                }
                states[key] = state;
            }
        } finally {
            lock.readLock().unlock();
        }
    }

    void add(List<Event> events) throws IOException {
        long[] entries = IdTable.entriesOf(events);
        exclusively(() -> recent.addAll(entries));
        if (recent.isFull()) {
            flush(events.get(events.size() - 1).seq());
        }
    }

    /** Writes out what is on the heap. {@code lastSeq} is that of the last event that was added. */
    void flush(long lastSeq) throws IOException {
        if (lastSeq >= recentFirstSeq) {
            add(recent.write(folder, owner, recentFirstSeq, lastSeq));
            exclusively(recent::clear);
            recentFirstSeq = lastSeq + 1;
        }
    }

    void add(IdRun run) {
        replace(List.of(), run);
    }

    List<HistoryFile> listed() {
        return runs.stream().map(IdRun::listed).toList();
    }

    /** Links the runs that are not filed yet into a draft, and returns them all. No merge ends meanwhile. */
    synchronized List<HistoryFile> linkInto(Path draft, Set<HistoryFile> filed) throws IOException {
        for (IdRun run : runs) {
            if (!filed.contains(run.listed())) {
                Files.createLink(draft.resolve(run.listed().name()), run.path());
            }
        }
        return listed();
    }

    /** The oldest runs, as far as they end by {@code lastSeq}. None unless they reach past {@code doneSeq}. They are not merged any more. */
    synchronized List<IdRun> takeOldest(long doneSeq, long lastSeq) {
        List<IdRun> oldest = runs.stream()
                .takeWhile(run -> run.listed().lastSeq() <= lastSeq && !merging.contains(run))
                .toList();
        if (oldest.isEmpty() || oldest.get(oldest.size() - 1).listed().lastSeq() <= doneSeq) {
            return List.of();
        }
        merging.addAll(oldest);
        return oldest;
    }

    /** For runs that have been replaced. */
    void discard(List<IdRun> parts) throws IOException {
        for (IdRun part : parts) {
            part.close();
            Folders.deleteIfIn(folder, part.path());
        }
    }

    /** No merge crosses the end of the last sealed segment, so that its IDs can go as soon as it is archived. */
    synchronized void sealedUpTo(long lastSeq) {
        sealedSeq = lastSeq;
    }

    /** Merges nothing until {@link #archivedUpTo}. A run that crosses the archive's end keeps its IDs until the archive grows. */
    synchronized void awaitArchivedSeq() {
        awaitsArchivedSeq = true;
    }

    /** No merge crosses that event either. */
    synchronized void archivedUpTo(long lastSeq) {
        if (lastSeq > 0 && !closed) {
            archivedSeq = lastSeq;
            awaitsArchivedSeq = false;
            mergers.execute(this::mergeWhatIsDue);
        }
    }

    synchronized void replace(List<IdRun> parts, IdRun whole) {
        List<IdRun> next = Stream.concat(runs.stream().filter(run -> !parts.contains(run)), Stream.of(whole))
                .sorted(Comparator.comparingLong(run -> run.listed().firstSeq()))
                .toList();
        exclusively(() -> runs = next);
        parts.forEach(merging::remove);
        if (!closed) {
            mergers.execute(this::mergeWhatIsDue);
        }
    }

    /** The newest stretch of neighbours that is worth merging, or none. */
    private synchronized List<IdRun> takeDue() {
        if (awaitsArchivedSeq && runs.size() < MOST_RUNS_HELD) {
            return List.of();
        }
        for (int end = runs.size(); end > 0 && !closed; end--) {
            long keys = 0;
            long largest = 0;
            for (int start = end - 1; start >= 0 && !merging.contains(runs.get(start)); start--) {
                IdRun run = runs.get(start);
                if (start < end - 1
                        && (run.listed().lastSeq() == sealedSeq
                                || run.listed().lastSeq() == archivedSeq
                                || run.listed().lastSeq() + 1
                                        != runs.get(start + 1).listed().firstSeq())) {
                    break;
                }
                keys += run.mostKeys();
                largest = Math.max(largest, run.mostKeys());
                if (keys >= LEAST_GROWTH * largest) {
                    merging.addAll(runs.subList(start, end));
                    return runs.subList(start, end);
                }
            }
        }
        return List.of();
    }

    private void mergeWhatIsDue() {
        try {
            List<IdRun> parts = takeDue();
            IdRun whole = parts.isEmpty() ? null : merge(parts);
            if (whole == null) {
                return;
            }
            replace(parts, whole);
            discard(parts);
        } catch (DamagedFileException damage) {
            LOG.error("{}. It is not merged until it has been repaired.", damage.getMessage());
        } catch (IOException | RuntimeException | Error fault) {
            onFault.accept(fault);
        }
    }

    /** Null if the index was closed meanwhile. */
    private @Nullable IdRun merge(List<IdRun> parts) throws IOException {
        long firstSeq = parts.get(0).listed().firstSeq();
        long lastSeq = parts.get(parts.size() - 1).listed().lastSeq();
        long keys = parts.stream().mapToLong(IdRun::mostKeys).sum();
        try (IdRunWriter out = new IdRunWriter(folder, owner, firstSeq, lastSeq, keys)) {
            for (MergedIds ids = new MergedIds(parts); ids.advance(); ) {
                if (closed) {
                    return null;
                }
                out.add(ids.high, ids.low, ids.state);
            }
            return out.finish();
        }
    }

    private void exclusively(Runnable change) {
        lock.writeLock().lock();
        try {
            change.run();
        } finally {
            lock.writeLock().unlock();
        }
    }

    @Override
    public void close() throws IOException {
        synchronized (this) {
            if (closed) {
                return;
            }
            exclusively(() -> closed = true);
        }
        Threads.finish(mergers);
        for (IdRun run : runs) {
            run.close();
        }
    }
}
