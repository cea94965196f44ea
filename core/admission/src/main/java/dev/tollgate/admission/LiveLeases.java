package dev.tollgate.admission;

import dev.tollgate.ledger.Applied;
import dev.tollgate.ledger.Snapshot.HeldLease;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The leader's copy of the committed leases, since the ledger belongs to another thread. */
final class LiveLeases {
    private final Map<String, HeldLease> byId = new HashMap<>();

    LiveLeases(Applied opening) {
        add(opening);
    }

    @Nullable
    HeldLease find(String id) {
        return byId.get(id);
    }

    /** Before the batch's requests are answered. */
    void add(Applied applied) {
        applied.held().forEach(lease -> byId.put(lease.id(), lease));
    }

    /** After they are, since one of them may have seen a lease that a later one ended. */
    void removeReleased(Applied applied) {
        applied.released().forEach(ended -> byId.remove(ended.decision().id()));
    }
}
