package dev.tollgate.ledger;

import static java.util.Objects.requireNonNull;

import dev.tollgate.model.Decision;
import dev.tollgate.model.Holder;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps each live lease's query and decision at hand. They are some thirty objects, which the collector would copy again and
 * again while the replica stands still. So once a lease has lasted a little, they become one array. What a renewal or an ending
 * needs of the query is kept beside that, so that a follower never unpacks it.
 *
 * <p>It is only a cache of the history. No result depends on the form that a lease has.
 */
final class HeldDecisions {
    /** A lease that ends sooner is not worth the packing. */
    static final long UNPACKED_MS = 500;

    static final int MOST_UNPACKED = 16_384;

    /** A leader unpacks for each answer, and a small request about a huge query must not cost much. */
    static final int MOST_PACKED_BYTES = 8 << 10;

    /** So many leases in a row can change the guess whether the next will last. */
    static final int LONGEST_MEMORY = 256;

    private final History history;
    private final Leases leases;
    private final @Nullable DecisionCodec codec;

    /** Those that were kept lately, the oldest first. Some may have ended, or be packed. */
    private final Queue<Leases.Held> young = new ArrayDeque<>();

    /** How many more have lately lasted than not. Packing costs a third while the objects are still in the processor's cache. */
    private int lasting;

    HeldDecisions(History history, Leases leases) {
        this.history = history;
        this.leases = leases;
        codec = history.codec();
    }

    void keep(Leases.Held held, Decided admitted) {
        Query query = requireNonNull(admitted.query());
        held.decided = admitted;
        held.submitter = query.labels().get(Holder.LABEL);
        held.ownTransferMs = Transfer.lengthMsOf(query);
        held.keptAtMs = leases.clockMs();
        if (codec != null) {
            young.add(held);
            if (lasting > 0) {
                held.packed = packed(admitted);
            }
        }
    }

    Decided of(Leases.Held held) {
        recall(held);
        return held.decided != null ? held.decided : requireNonNull(codec).unpack(requireNonNull(held.packed));
    }

    /** It holds nothing that changes, so any thread may call it, and at any time. */
    Supplier<Placement> placementOf(Leases.Held held) {
        recall(held);
        Decided whole = held.decided;
        byte[] packed = held.packed;
        DecisionCodec unpacker = codec;
        return () -> {
            Decided decided = whole != null ? whole : requireNonNull(unpacker).unpack(requireNonNull(packed));
            return ((Decision.Admission) decided.decision()).placement();
        };
    }

    /** The query's {@link Holder} label. */
    @Nullable
    String submitterOf(Leases.Held held) {
        recall(held);
        return held.submitter;
    }

    /** How long its data takes to move at the query's own rate. */
    long ownTransferMsOf(Leases.Held held) {
        recall(held);
        return held.ownTransferMs;
    }

    /** A checkpoint does not hold the queries. */
    private void recall(Leases.Held held) {
        if (held.decided == null && held.packed == null) {
            keep(held, requireNonNull(history.find(held.id), "the history lacks a live admission"));
        }
    }

    /** Call it after {@link Leases#endBatch}, which takes the objects from each lease that is packed or has ended. */
    void packTheOld() {
        for (Leases.Held oldest; (oldest = young.peek()) != null; young.remove()) {
            if (oldest.removed) {
                lasting = Math.max(-LONGEST_MEMORY, lasting - 1);
                continue;
            }
            if (young.size() <= MOST_UNPACKED && leases.clockMs() - oldest.keptAtMs < UNPACKED_MS) {
                return;
            }
            lasting = Math.min(LONGEST_MEMORY, lasting + 1);
            if (oldest.decided != null) {
                oldest.packed = packed(oldest.decided);
                oldest.decided = oldest.packed == null ? oldest.decided : null;
            }
        }
    }

    private byte @Nullable [] packed(Decided admitted) {
        byte[] packed = requireNonNull(codec).pack(admitted);
        return packed.length <= MOST_PACKED_BYTES ? packed : null;
    }
}
