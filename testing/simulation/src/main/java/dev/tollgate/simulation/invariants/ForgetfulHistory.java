package dev.tollgate.simulation.invariants;

import dev.tollgate.formats.Binary;
import dev.tollgate.ledger.Decided;
import dev.tollgate.ledger.DecisionCodec;
import dev.tollgate.ledger.History;
import dev.tollgate.ledger.MemoryHistory;
import dev.tollgate.model.Event;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A history on the heap that can forget the IDs which the archive has, as a replica's does. */
public final class ForgetfulHistory implements History {
    private static final DecisionCodec CODEC = new DecisionCodec() {
        @Override
        public byte[] pack(Decided admitted) {
            return Binary.encode(admitted);
        }

        @Override
        public Decided unpack(byte[] packed) {
            return Binary.decode(packed, Decided.class);
        }
    };

    private final MemoryHistory all = new MemoryHistory();
    private final Map<String, Long> endedAt = new HashMap<>();
    private long archivedSeq;

    @Override
    public void append(Event event) {
        all.append(event);
        if (event instanceof Event.Reject reject) {
            endedAt.put(reject.id(), event.seq());
        } else if (event instanceof Event.Release release) {
            endedAt.put(release.id(), event.seq());
        }
    }

    @Override
    public @Nullable Decided find(String id) {
        return endedAt.getOrDefault(id, Long.MAX_VALUE) <= archivedSeq ? null : all.find(id);
    }

    @Override
    public Optional<Instant> admittedAt(String id) {
        return all.admittedAt(id);
    }

    @Override
    public List<Event> eventsBackFrom(long seq, int limit) {
        return all.eventsBackFrom(seq, limit);
    }

    @Override
    public DecisionCodec codec() {
        return CODEC;
    }

    public List<Event> events() {
        return all.events();
    }

    public void leaveToArchive(long seq) {
        archivedSeq = seq;
    }
}
