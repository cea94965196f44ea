package dev.tollgate.replica.store;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** The {@link HashRun}s of all archived IDs. Only a leader looks in them. One thread adds and merges, and any may read. */
final class HashIndex implements Closeable {
    /** Less than {@link IdIndex} has, since these runs have no filters, and each costs a new ID a read. */
    private static final int LEAST_GROWTH = 3;

    private final Path folder;
    private final HistoryOwner owner;
    private final ReadWriteLock lock = new ReentrantReadWriteLock();
    /** In order. Whoever replaces the list holds this object's monitor, and the write lock. */
    private volatile List<HashRun> runs = List.of();

    HashIndex(Path folder, HistoryOwner owner) {
        this.folder = folder;
        this.owner = owner;
    }

    /** Every ID that was settled by that event is here, and not in the {@link IdIndex}. */
    long lastSeq() {
        List<HashRun> all = runs;
        return all.isEmpty() ? 0 : all.get(all.size() - 1).listed().lastSeq();
    }

    List<ArchivedId> matches(String id) throws IOException {
        if (runs.isEmpty()) {
            return List.of();
        }
        long hash = HashRun.hashOf(IdKey.of(id).high());
        List<ArchivedId> found = new ArrayList<>();
        lock.readLock().lock();
        try {
            for (HashRun run : runs) {
                run.addMatches(hash, found);
            }
            return found;
        } finally {
            lock.readLock().unlock();
        }
    }

    void add(HashRun run) {
        replace(List.of(), run);
    }

    List<HistoryFile> listed() {
        return runs.stream().map(HashRun::listed).toList();
    }

    /** Links the runs that are not filed yet into a draft, and returns them all. No merge ends meanwhile. */
    synchronized List<HistoryFile> linkInto(Path draft, Set<HistoryFile> filed) throws IOException {
        for (HashRun run : runs) {
            if (!filed.contains(run.listed())) {
                Files.createLink(draft.resolve(run.listed().name()), run.path());
            }
        }
        return listed();
    }

    void mergeWhatIsDue(BooleanSupplier stopped) throws IOException {
        List<HashRun> parts = Merges.due(runs, run -> run.listed().hashes(), LEAST_GROWTH);
        if (parts.isEmpty()) {
            return;
        }
        Queue<HashRun.Cursor> cursors = new PriorityQueue<>(Comparator.comparingLong(cursor -> cursor.hash));
        for (HashRun part : parts) {
            HashRun.Cursor cursor = part.all();
            if (cursor.advance()) {
                cursors.add(cursor);
            }
        }
        long hashes = parts.stream().mapToLong(run -> run.listed().hashes()).sum();
        try (HashRunWriter out =
                new HashRunWriter(folder, owner, parts.get(0).listed().firstSeq(), lastSeq(), hashes)) {
            while (!cursors.isEmpty()) {
                if (stopped.getAsBoolean()) {
                    return;
                }
                HashRun.Cursor least = cursors.remove();
                out.add(least.hash, least.zone, least.fate);
                if (least.advance()) {
                    cursors.add(least);
                }
            }
            replace(parts, out.finish());
        }
        for (HashRun part : parts) {
            part.close();
            Folders.deleteIfIn(folder, part.path());
        }
    }

    /** The parts are the last runs. */
    private synchronized void replace(List<HashRun> parts, HashRun whole) {
        lock.writeLock().lock();
        try {
            runs = Stream.concat(runs.stream().limit(runs.size() - (long) parts.size()), Stream.of(whole))
                    .toList();
        } finally {
            lock.writeLock().unlock();
        }
    }

    /** No merge may be under way. A later look-up throws. */
    @Override
    public void close() {
        lock.writeLock().lock();
        try {
            runs.forEach(HashRun::close);
        } finally {
            lock.writeLock().unlock();
        }
    }
}
