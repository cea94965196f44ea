package dev.tollgate.replica.store;

import static java.util.Objects.requireNonNull;

import dev.tollgate.formats.Binary;
import dev.tollgate.formats.Packer;
import dev.tollgate.formats.Packings;
import dev.tollgate.formats.Unpacker;
import dev.tollgate.ledger.Batch;
import dev.tollgate.ledger.Decided;
import dev.tollgate.ledger.Entry;
import dev.tollgate.model.Decision;
import dev.tollgate.model.FeatureLevel;
import dev.tollgate.model.Query;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A batch with its bytes in the log, which are a stored format. From feature level 2 on, the entries about an ID are
 * packed, and each other one is Smile. Before that, the whole batch is Smile.
 */
public final class EncodedBatch {
    /** The first byte. Smile's is a colon. */
    private static final int PACKED = 'P';

    private static final int USUAL_ENTRY_BYTES = 400;

    /** The first byte of an entry. */
    private static final int OTHER = 0;

    private static final int ADMIT = 1;
    private static final int REJECT = 2;
    private static final int READ = 3;
    private static final int RENEW = 4;
    private static final int COMPLETE = 5;
    private static final int CANCEL = 6;
    private static final int PIN = 7;

    /** Where a {@link PackedDecision} lies in the bytes. */
    private record Slice(Decision decision, int from, int to) {}

    private final Batch batch;
    private final byte[] bytes;
    private final List<Slice> decisions;

    private EncodedBatch(Batch batch, byte[] bytes, List<Slice> decisions) {
        this.batch = batch;
        this.bytes = bytes;
        this.decisions = decisions;
    }

    /** {@code featureLevel} must be in force before the batch. */
    public static EncodedBatch of(Batch batch, int featureLevel) {
        if (featureLevel < FeatureLevel.TWO) {
            return new EncodedBatch(batch, Binary.encode(batch), List.of());
        }
        Packer out = new Packer(USUAL_ENTRY_BYTES * batch.entries().size());
        List<Slice> decisions = new ArrayList<>();
        out.count(PACKED);
        out.count(batch.epoch());
        out.count(batch.seq());
        out.count(batch.timeMs());
        out.list(batch.entries(), (packer, entry) -> pack(packer, entry, decisions));
        return new EncodedBatch(batch, out.take(), decisions);
    }

    public static EncodedBatch read(byte[] bytes) {
        Unpacker in = new Unpacker(bytes);
        if (!in.takeTag(PACKED)) {
            return new EncodedBatch(Binary.decode(bytes, Batch.class), bytes, List.of());
        }
        List<Slice> decisions = new ArrayList<>();
        Batch batch = new Batch(in.count(), in.count(), in.count(), in.list(next -> entry(next, decisions)));
        return new EncodedBatch(batch, bytes, decisions);
    }

    public Batch batch() {
        return batch;
    }

    /** Not a copy. */
    public byte[] bytes() {
        return bytes;
    }

    boolean isPacked() {
        return bytes[0] == PACKED;
    }

    /** Gives each {@link PackedDecision}. The batch's own, asked for in their order, need only be copied. */
    Function<Decided, byte @Nullable []> packedDecisions() {
        return new Function<>() {
            private int next;

            @Override
            @SuppressWarnings("ReferenceEquality")
            public byte @Nullable [] apply(Decided decided) {
                for (int index = next; index < decisions.size() && decided.query() != null; index++) {
                    Slice slice = decisions.get(index);
                    if (slice.decision == decided.decision()) {
                        next = index + 1;
                        return Arrays.copyOfRange(bytes, slice.from, slice.to);
                    }
                }
                return PackedDecision.of(decided);
            }
        };
    }

    private static void pack(Packer out, Entry entry, List<Slice> decisions) {
        if (entry instanceof Entry.Admit admit
                && admit.carried() == null
                && PackedDecision.fits(admit.query(), admit.decision())) {
            out.count(ADMIT);
            decisions.add(packDecision(out, admit.query(), admit.decision()));
            out.optional(admit.guaranteed(), (packer, cores) -> packer.map(cores, Packer::count));
        } else if (entry instanceof Entry.Reject reject && PackedDecision.fits(reject.query(), reject.decision())) {
            out.count(REJECT);
            decisions.add(packDecision(out, reject.query(), reject.decision()));
        } else if (entry instanceof Entry.Complete complete) {
            packAbout(out, COMPLETE, complete.id());
            out.optional(complete.actual(), (packer, actual) -> packer.framed(actual, Packings::pack));
        } else if (entry instanceof Entry.Renew renew) {
            packAbout(out, RENEW, renew.id());
        } else if (entry instanceof Entry.Read read) {
            packAbout(out, READ, read.id());
        } else if (entry instanceof Entry.Cancel cancel) {
            packAbout(out, CANCEL, cancel.id());
        } else if (entry instanceof Entry.Pin pin) {
            packAbout(out, PIN, pin.id());
            out.count(pin.untilMs());
        } else {
            out.count(OTHER);
            out.blob(Binary.encode(entry));
        }
    }

    private static Slice packDecision(Packer out, Query query, Decision decision) {
        int from = out.size();
        PackedDecision.pack(out, query, decision);
        return new Slice(decision, from, out.size());
    }

    private static void packAbout(Packer out, int kind, String id) {
        out.count(kind);
        out.text(id);
    }

    private static Entry entry(Unpacker in, List<Slice> decisions) {
        int kind = (int) in.count();
        return switch (kind) {
            case ADMIT, REJECT -> decisionEntry(in, decisions);
            case COMPLETE -> new Entry.Complete(in.text(), in.optional(next -> next.framed(Packings::actual)));
            case RENEW -> new Entry.Renew(in.text());
            case READ -> new Entry.Read(in.text());
            case CANCEL -> new Entry.Cancel(in.text());
            case PIN -> new Entry.Pin(in.text(), in.count());
            case OTHER -> Binary.decode(in.blob(), Entry.class);
            default -> throw new IllegalStateException("An entry is of the kind " + kind + ", of a later release.");
        };
    }

    private static Entry decisionEntry(Unpacker in, List<Slice> decisions) {
        int from = in.position();
        Decided decided = PackedDecision.read(in);
        decisions.add(new Slice(decided.decision(), from, in.position()));
        Query query = requireNonNull(decided.query());
        return decided.decision() instanceof Decision.Admission admission
                ? new Entry.Admit(query, admission, in.optional(next -> next.map(Unpacker::count)), null)
                : new Entry.Reject(query, (Decision.Rejection) decided.decision());
    }
}
