package dev.tollgate.ledger;

import dev.tollgate.ledger.Snapshot.HeldLease;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A checkpoint from before feature level 4 lacks a count that its writer had, so the log after it cannot be applied by the
 * ledger's own rules alone. These are the only places at which {@link dev.tollgate.ledger.migration} has a say.
 */
public interface OldLog {
    /** It changes nothing. */
    OldLog NONE = new OldLog() {};

    /** Before a batch: the leases that are to be ended, if they are still held, and to keep their room until their deadlines. */
    default List<HeldLease> endedBefore(Batch batch, Supplier<List<HeldLease>> held) {
        return List.of();
    }

    /** A lease is about to rest on the standing share of each of these quotas that has enough {@code left}. */
    default void triesShares(HeldLease lease, Claims quotas, IntToLongFunction left) {}

    /** Whether a held or replaced lease ends with a term that has run out. The ledger's own rule is {@code over}. */
    default boolean endsWithTerm(HeldLease lease, Predicate<HeldLease> over) {
        return over.test(lease);
    }

    /** Why an admission is refused, or null. The ledger's own count gives {@code noRoom}. */
    default @Nullable String obstacleTo(Entry.Admit admit, @Nullable String noRoom) {
        return noRoom;
    }

    default void applied(Batch batch, Applied applied) {}
}
