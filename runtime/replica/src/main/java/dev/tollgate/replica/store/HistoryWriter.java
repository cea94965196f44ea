package dev.tollgate.replica.store;

import dev.tollgate.ledger.Decided;
import dev.tollgate.model.Event;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/**
 * Moves what was appended from the heap into the tables. Events go at once. IDs go into the index many at a time, which is
 * far cheaper, and mostly once each: when they have been rejected or released. One thread uses it.
 */
final class HistoryWriter {
    /** They take about 5 MB of heap meanwhile. */
    private static final int IDS_AT_ONCE = 1 << 15;

    /** At a modest rate the saving is of no account, and the collector would copy the waiting IDs over and over. */
    private static final long LONGEST_WAIT_MS = 1000;

    /** A checkpoint has to index them all, and applying must not have to wait for that. */
    private static final int MOST_LIVE_UNINDEXED = 4 * IDS_AT_ONCE;

    /** @param about null unless the event is a decision or a release */
    record Appended(Event event, @Nullable RecentId about) {}

    private final Map<String, RecentId> recent;
    private final IdFilter filter;
    private final List<RecentId> settled = new ArrayList<>();
    private int liveUnindexed;
    private long indexedAtMs;
    private boolean packed;

    HistoryWriter(Map<String, RecentId> recent, IdFilter filter) {
        this.recent = recent;
        this.filter = filter;
    }

    /** See {@link DiskHistory#endBatch(EncodedBatch, boolean)}. */
    void write(EventTables tables, List<Appended> batch, EncodedBatch source, boolean answering)
            throws RocksDBException {
        packed = source.isPacked();
        Function<Decided, byte @Nullable []> packings = source.packedDecisions();
        List<Event> events = new ArrayList<>(batch.size());
        List<byte @Nullable []> decisions = new ArrayList<>(batch.size());
        for (Appended appended : batch) {
            Decided decided = packed ? Decided.by(appended.event) : null;
            events.add(appended.event);
            decisions.add(decided == null ? null : packings.apply(decided));
        }
        tables.append(events, decisions, packed);
        for (int index = 0; index < batch.size(); index++) {
            RecentId about = batch.get(index).about;
            if (about != null) {
                written(events.get(index), about, answering ? null : decisions.get(index));
            }
        }
        long nowMs = source.batch().timeMs();
        if (liveUnindexed >= MOST_LIVE_UNINDEXED) {
            indexAll(tables);
        } else if (settled.size() >= IDS_AT_ONCE || Math.abs(nowMs - indexedAtMs) > LONGEST_WAIT_MS) {
            indexedAtMs = nowMs;
            index(tables, new ArrayList<>());
        }
    }

    private void written(Event event, RecentId about, byte @Nullable [] decision) {
        if (!(event instanceof Event.Release)) {
            filter.add(about.id);
        }
        liveUnindexed += event instanceof Event.Admit ? 1 : about.liveAndUnindexed ? -1 : 0;
        about.liveAndUnindexed = event instanceof Event.Admit;
        if (!about.liveAndUnindexed) {
            about.forgetDecision();
            settled.add(about);
        } else if (decision != null) {
            about.keepOnly(decision);
        }
    }

    /** Completes the index, as a checkpoint needs it. */
    void indexAll(EventTables tables) throws RocksDBException {
        List<EventTables.Indexed> live = new ArrayList<>();
        for (RecentId about : recent.values()) {
            if (about.liveAndUnindexed) {
                live.add(new EventTables.Indexed(about.id, about.seq, null));
                about.liveAndUnindexed = false;
            }
        }
        liveUnindexed = 0;
        index(tables, live);
    }

    private void index(EventTables tables, List<EventTables.Indexed> entries) throws RocksDBException {
        settled.forEach(about -> entries.add(new EventTables.Indexed(about.id, about.seq, about.ending)));
        tables.index(entries);
        settled.forEach(about -> recent.remove(about.id));
        settled.clear();
    }

    /** Appends the events of {@code ahead} that the other tables lack, and indexes them all. */
    void catchUp(EventTables behind, EventTables ahead) throws RocksDBException {
        List<Event> events = ahead.read(behind.lastSeq(), Integer.MAX_VALUE, EventTables.FULL_READ_BYTES);
        while (!events.isEmpty()) {
            List<byte @Nullable []> decisions = new ArrayList<>();
            List<EventTables.Indexed> entries = new ArrayList<>();
            for (Event event : events) {
                Decided decided = Decided.by(event);
                decisions.add(decided == null ? null : PackedDecision.of(decided));
                if (decided != null) {
                    entries.add(new EventTables.Indexed(decided.decision().id(), event.seq(), null));
                } else if (event instanceof Event.Release release) {
                    entries.add(new EventTables.Indexed(release.id(), RecentId.STORED, release.cause()));
                }
            }
            behind.append(events, decisions, packed);
            behind.index(entries);
            events = ahead.read(behind.lastSeq(), Integer.MAX_VALUE, EventTables.FULL_READ_BYTES);
        }
    }
}
