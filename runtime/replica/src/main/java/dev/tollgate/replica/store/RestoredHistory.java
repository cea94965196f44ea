package dev.tollgate.replica.store;

import dev.tollgate.ledger.Decided;
import dev.tollgate.model.Event;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An earlier generation's history, read from its archive up to the event at which it was restored. Only the index of its IDs is
 * copied here, and only as a cache. Any thread may use it.
 */
public final class RestoredHistory implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(RestoredHistory.class);
    private static final int PAGE_EVENTS = 1000;

    private final CellArchive archive;
    private final long lastSeq;
    private final Path folder;
    private final IdIndex index;

    /** Those that end by {@code lastSeq}. A later one may hold IDs that must not be found. */
    private final Deque<ArchivedSegment> unindexed;

    private volatile long indexedSeq;

    /** It empties the folder, and keeps the index there. */
    public RestoredHistory(CellArchive archive, long lastSeq, Path folder) throws IOException {
        this.archive = archive;
        this.lastSeq = lastSeq;
        this.folder = folder;
        unindexed = new ArrayDeque<>(archive.segments());
        unindexed.removeIf(segment -> segment.lastSeq() > lastSeq);
        Folders.delete(folder);
        Files.createDirectories(folder);
        index = new IdIndex(
                folder,
                archive.owner(),
                unindexed.isEmpty() ? 0 : unindexed.getLast().lastSeq(),
                fault -> LOG.warn("The index in {} cannot be merged, so look-ups in it are slower.", folder, fault));
    }

    /** How many events {@link #buildIndex} has left to do. */
    public long unindexedEvents() {
        return lastSeq - indexedSeq;
    }

    /** After a failure of the store, another call goes on where it stopped. */
    public synchronized void buildIndex() throws IOException {
        while (!unindexed.isEmpty()) {
            index.add(archive.fetchIds(unindexed.getFirst(), folder));
            indexedSeq = unindexed.removeFirst().lastSeq();
        }
        while (indexedSeq < lastSeq) {
            List<Event> page = events(indexedSeq, PAGE_EVENTS);
            index.add(page);
            indexedSeq = page.get(page.size() - 1).seq();
        }
    }

    /** Null only if the ID is surely not there. The index must be whole. */
    public @Nullable Decided find(String id) throws IOException {
        long state = stateOf(id);
        return state == IdState.UNKNOWN ? null : IdState.decided(id, state, decisionOf(id, state));
    }

    /** Null only if the ID was surely not admitted. The index must be whole. */
    public Event.@Nullable Admit admission(String id) throws IOException {
        long state = stateOf(id);
        return state != IdState.UNKNOWN && decisionOf(id, state) instanceof Event.Admit admit ? admit : null;
    }

    private long stateOf(String id) throws IOException {
        if (unindexedEvents() > 0) {
            throw new IOException(
                    "its IDs are being copied, with %,d of %,d events to go".formatted(unindexedEvents(), lastSeq));
        }
        return index.get(id);
    }

    private Event decisionOf(String id, long state) throws IOException {
        return IdState.requireDecision(
                id, state, events(IdState.seq(state) - 1, 1).get(0));
    }

    /** A page may end early, so only an empty one marks the end. */
    public List<Event> events(long after, int limit) throws IOException {
        if (after >= lastSeq || limit <= 0) {
            return List.of();
        }
        List<Event> page = archive.events(Math.max(0, after), (int) Math.min(limit, lastSeq - Math.max(0, after)));
        if (page.isEmpty()) {
            throw new DamagedFileException(archive.prefix(), "it ends before event " + (after + 1));
        }
        return page;
    }

    @Override
    public void close() throws IOException {
        index.close();
    }
}
