package dev.tollgate.replay.world;

import dev.tollgate.ledger.Decided;
import dev.tollgate.ledger.History;
import dev.tollgate.model.Capability;
import dev.tollgate.model.Event;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A history that can also be read as it once was, which is how a deposed leader's replica sees it. */
final class StampedHistory implements History {
    private record Version(
            long seq, Decided decided, @Nullable Version earlier) {}

    private final Map<String, Version> latest = new HashMap<>();
    private final Consumer<Event> listener;
    private long archivedSeq;

    /** The ledger reads no others again, and a long replay could not keep them all. */
    private final NavigableMap<Long, Event> beforeTheDigest = new TreeMap<>();

    StampedHistory(Consumer<Event> listener) {
        this.listener = listener;
    }

    @Override
    public void append(Event event) {
        if (event instanceof Event.Admit admit) {
            add(admit.id(), event, new Decided(admit.query(), admit.decision(), null));
        } else if (event instanceof Event.Reject reject) {
            add(reject.id(), event, new Decided(reject.query(), reject.decision(), null));
        } else if (event instanceof Event.Release release) {
            Decided held = find(release.id());
            if (held != null) {
                add(release.id(), event, new Decided(held.query(), held.decision(), release.cause()));
            }
        }
        boolean beginsDigest = event instanceof Event.Amend amend
                && Capability.DIGESTED_HISTORY.isIn(amend.charter().featureLevel());
        if (!beginsDigest && event.seq() == beforeTheDigest.size() + 1) {
            beforeTheDigest.put(event.seq(), event);
        }
        listener.accept(event);
    }

    @Override
    public List<Event> eventsBackFrom(long seq, int limit) {
        return beforeTheDigest.headMap(seq, true).descendingMap().values().stream()
                .limit(limit)
                .toList();
    }

    @Override
    public @Nullable Decided find(String id) {
        return findKept(id, Long.MAX_VALUE);
    }

    /** Null for an ID that only the archive has. */
    @Nullable
    Decided findKept(String id, long seq) {
        Version version = asOf(latest.get(id), seq);
        return version == null || (version.seq <= archivedSeq && version.decided.settled()) ? null : version.decided;
    }

    void leaveToArchive(long seq) {
        archivedSeq = seq;
    }

    @Nullable
    Decided findAsOf(String id, long seq) {
        Version version = asOf(latest.get(id), seq);
        return version == null ? null : version.decided;
    }

    void forgetAfter(long seq) {
        beforeTheDigest.tailMap(seq, false).clear();
        for (String id : List.copyOf(latest.keySet())) {
            latest.compute(id, (same, version) -> asOf(version, seq));
        }
    }

    private static @Nullable Version asOf(@Nullable Version latest, long seq) {
        Version version = latest;
        while (version != null && version.seq > seq) {
            version = version.earlier;
        }
        return version;
    }

    void forget(String id) {
        latest.remove(id);
    }

    private void add(String id, Event event, Decided decided) {
        latest.put(id, new Version(event.seq(), decided, latest.get(id)));
    }
}
