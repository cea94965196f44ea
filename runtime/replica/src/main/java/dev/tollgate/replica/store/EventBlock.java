package dev.tollgate.replica.store;

import dev.tollgate.formats.Binary;
import dev.tollgate.formats.RecordLayout;
import dev.tollgate.formats.TextPool;
import dev.tollgate.formats.Unpacker;
import dev.tollgate.model.Event;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Consecutive events, which are checked and read together. A stored format. One thread uses a block.
 *
 * <pre>
 * block = firstSeq count timeMs pool event...
 * event = length (time - timeMs, kind) [query decision] the-other-fields
 * </pre>
 *
 * The pool, the queries and the decisions are the bytes of one page of an {@link EncodedBatch}.
 */
final class EventBlock {
    static final int KIND_BITS = 4;
    static final int SMILE = 0;
    static final int ADMIT = 1;
    static final int REJECT = 2;
    static final int RELEASE = 3;
    static final int LOAN = 4;

    static final RecordLayout<Event.Admit> ADMIT_REST =
            RecordLayout.without(Event.Admit.class, "seq", "time", "id", "query", "decision");
    static final RecordLayout<Event.Reject> REJECT_REST =
            RecordLayout.without(Event.Reject.class, "seq", "time", "id", "query", "decision");
    static final RecordLayout<Event.Release> RELEASE_REST = RecordLayout.without(Event.Release.class, "seq", "time");
    static final RecordLayout<Event.Loan> LOAN_REST = RecordLayout.without(Event.Loan.class, "seq", "time");

    private final byte[] bytes;
    private final long firstSeq;
    private final long count;
    private final long timeMs;
    private final int poolAt;

    EventBlock(byte[] bytes) {
        this.bytes = bytes;
        Unpacker in = new Unpacker(bytes, 0);
        firstSeq = in.count();
        count = in.count();
        timeMs = in.count();
        poolAt = in.position();
    }

    byte[] bytes() {
        return bytes;
    }

    long firstSeq() {
        return firstSeq;
    }

    long lastSeq() {
        return firstSeq + count - 1;
    }

    List<Event> events() {
        List<Event> events = new ArrayList<>();
        read(firstSeq, events::add);
        return events;
    }

    /** Decodes the events from that one on, while the reader wants more. Returns whether it still does. */
    boolean read(long fromSeq, Predicate<Event> reader) {
        Unpacker in = new Unpacker(bytes, poolAt);
        TextPool pool = new TextPool(in.blob());
        for (long seq = firstSeq; seq <= lastSeq(); seq++) {
            if (seq < fromSeq) {
                in.skipBlob();
            } else if (!reader.test(decode(new Unpacker(in.blob(), 0), pool, seq))) {
                return false;
            }
        }
        return true;
    }

    private Event decode(Unpacker in, TextPool pool, long seq) {
        long head = in.count();
        int kind = (int) head & ((1 << KIND_BITS) - 1);
        Instant time = Instant.ofEpochMilli(timeMs + (head >> KIND_BITS));
        return switch (kind) {
            case SMILE -> Binary.decode(in.blob(), Event.class);
            case ADMIT, REJECT -> {
                PackedDecision made = PackedDecision.read(in, pool, kind == ADMIT);
                Object[] first = {seq, time, made.decision().id(), made.query(), made.decision()};
                yield kind == ADMIT ? ADMIT_REST.read(in, first) : REJECT_REST.read(in, first);
            }
            case RELEASE -> RELEASE_REST.read(in, seq, time);
            case LOAN -> LOAN_REST.read(in, seq, time);
            default -> throw new IllegalStateException("Event " + seq + " is of a later release.");
        };
    }
}
