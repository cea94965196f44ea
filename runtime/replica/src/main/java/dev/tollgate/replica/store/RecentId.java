package dev.tollgate.replica.store;

import dev.tollgate.formats.Unpacker;
import dev.tollgate.ledger.Decided;
import dev.tollgate.model.Lease;
import org.jspecify.annotations.Nullable;

/** An ID whose last word the index does not have yet: its lease is live, or it was rejected or released only lately. */
final class RecentId {
    /** Stands for the seq of an admission from before the start, which only the index has. */
    static final long STORED = 0;

    final String id;
    final long seq;
    volatile Lease.@Nullable State ending;

    /** Whether the last that is written of it is its admission, and the index lacks that. For the writer alone. */
    boolean liveAndUnindexed;

    /** A {@link Decided} or a {@link PackedDecision}. One field, so that a reader never falls between the two. */
    private volatile @Nullable Object decision;

    RecentId(String id, long seq, @Nullable Decided decided) {
        this.id = id;
        this.seq = seq;
        decision = decided;
    }

    /** A follower never looks at it again, and the collector copies one array in place of dozens of objects. */
    void keepOnly(byte[] packed) {
        decision = packed;
    }

    /** Once it is written and has ended, it is seldom asked for. */
    void forgetDecision() {
        decision = null;
    }

    /** Without its ending. Null if only the tables have it. */
    @Nullable
    Decided decided() {
        Object kept = decision;
        if (kept instanceof byte[] packed) {
            kept = PackedDecision.read(new Unpacker(packed));
            decision = kept;
        }
        return (Decided) kept;
    }
}
