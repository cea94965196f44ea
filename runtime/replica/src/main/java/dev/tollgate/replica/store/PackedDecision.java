package dev.tollgate.replica.store;

import dev.tollgate.formats.Packer;
import dev.tollgate.formats.Packings;
import dev.tollgate.formats.Unpacker;
import dev.tollgate.ledger.Decided;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Query;
import org.jspecify.annotations.Nullable;

/** A query with its decision, in one frame. The log and the history both hold it, so it is packed once. A stored format. */
final class PackedDecision {
    private PackedDecision() {}

    /** The layout has one ID for both. */
    static boolean fits(Query query, Decision decision) {
        return query.id().equals(decision.id());
    }

    static void pack(Packer out, Query query, Decision decision) {
        out.framed(decision, (frame, decided) -> {
            frame.framed(query, Packings::pack);
            Packings.pack(frame, decided);
        });
    }

    /** Null if it does not fit the layout. */
    static byte @Nullable [] of(Decided decided) {
        if (decided.query() == null || !fits(decided.query(), decided.decision())) {
            return null;
        }
        Packer out = new Packer(1024);
        pack(out, decided.query(), decided.decision());
        return out.take();
    }

    static Decided read(Unpacker in) {
        return in.framed(frame -> {
            Query query = frame.framed(Packings::query);
            return new Decided(query, Packings.decision(frame, query.id()), null);
        });
    }
}
