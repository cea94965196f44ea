package dev.tollgate.replica.store;

import static java.util.Objects.requireNonNull;

import dev.tollgate.formats.Binary;
import dev.tollgate.formats.Packer;
import dev.tollgate.formats.Packings;
import dev.tollgate.formats.Unpacker;
import dev.tollgate.ledger.Decided;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Event;
import dev.tollgate.model.Lease;
import dev.tollgate.model.Query;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One value of the table of events, which is a stored format. From feature level 2 on it is a run of packed events that
 * have one time. Before that, it is a single event in Smile.
 */
final class EventPage {
    /** Their places are stored, here and in the index. */
    static final List<Lease.State> CAUSES = List.of(Lease.State.COMPLETED, Lease.State.CANCELLED, Lease.State.EXPIRED);

    /** Reading one event copies its whole page. */
    private static final int FULL_BYTES = 15 << 10;

    /** The first byte. Smile's is a colon. */
    private static final int PACKED = 'P';

    /** The first byte of an event. A frame follows. */
    private static final int OTHER = 0;

    private static final int DECISION = 1;
    private static final int RELEASE = 2;

    private EventPage() {}

    /** Fills one page after another. */
    static final class Builder {
        private final Packer out = new Packer(2 * FULL_BYTES);
        private Instant time = Instant.EPOCH;

        /** @param decision the event's {@link PackedDecision}, if it has one */
        void add(Event event, byte @Nullable [] decision) {
            if (out.size() == 0) {
                time = event.time();
                out.count(PACKED);
                out.count(event.seq());
                out.count(time.getEpochSecond());
                out.count(time.getNano());
            }
            if (decision != null) {
                out.count(DECISION);
                out.raw(decision, 0, decision.length);
            } else if (event instanceof Event.Release release) {
                out.count(RELEASE);
                out.framed(release, Builder::pack);
            } else {
                out.count(OTHER);
                out.blob(Binary.encode(event));
            }
        }

        private static void pack(Packer out, Event.Release release) {
            out.text(release.id());
            out.count(CAUSES.indexOf(release.cause()));
            out.optional(release.actual(), Packings::pack);
        }

        boolean hasRoomFor(Event next) {
            return out.size() < FULL_BYTES && next.time().equals(time);
        }

        byte[] take() {
            return out.take();
        }
    }

    /** Adds the page's events after that seq, until the list has {@code limit}. */
    static void read(byte[] page, long after, int limit, List<Event> into) {
        Unpacker in = new Unpacker(page);
        if (!in.takeTag(PACKED)) {
            into.add(Binary.decode(page, Event.class));
            return;
        }
        long seq = in.count();
        Instant time = Instant.ofEpochSecond(in.count(), in.count());
        for (; in.hasMore() && into.size() < limit; seq++) {
            int kind = (int) in.count();
            if (seq > after) {
                into.add(event(in, kind, seq, time));
            } else {
                in.skipFrame();
            }
        }
    }

    private static Event event(Unpacker in, int kind, long seq, Instant time) {
        return switch (kind) {
            case DECISION -> decisionEvent(PackedDecision.read(in), seq, time);
            case RELEASE ->
                in.framed(frame -> new Event.Release(
                        seq, time, frame.text(), CAUSES.get((int) frame.count()), frame.optional(Packings::actual)));
            case OTHER -> Binary.decode(in.blob(), Event.class);
            default -> throw new IllegalStateException("An event is of the kind " + kind + ", of a later release.");
        };
    }

    private static Event decisionEvent(Decided decided, long seq, Instant time) {
        Query query = requireNonNull(decided.query());
        return decided.decision() instanceof Decision.Admission admission
                ? new Event.Admit(seq, time, query.id(), query, admission)
                : new Event.Reject(seq, time, query.id(), query, (Decision.Rejection) decided.decision());
    }
}
