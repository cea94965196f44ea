package dev.tollgate.admission.state;

import dev.tollgate.ledger.Applied;
import dev.tollgate.ledger.Decided;
import dev.tollgate.ledger.Loans;
import dev.tollgate.ledger.Snapshot.HeldLease;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The leader's copy of the committed leases, since the ledger belongs to another thread. */
public final class LiveLeases {
    private final Map<String, HeldLease> byId = new HashMap<>();
    private final Map<String, HeldLease> longOnes = new HashMap<>();

    LiveLeases(Applied opening) {
        add(opening);
    }

    public @Nullable HeldLease find(String id) {
        return byId.get(id);
    }

    /** Whether it may need a pin. A fresh term covers any other. */
    public static boolean isLong(HeldLease lease) {
        return lease.lengthMs() > Loans.USUAL_LEASE_S * 1000;
    }

    public Collection<HeldLease> longOnes() {
        return longOnes.values();
    }

    /** Before the batch's requests are answered. */
    public void add(Applied applied) {
        for (HeldLease lease : applied.held()) {
            byId.put(lease.id(), lease);
            if (isLong(lease)) {
                longOnes.put(lease.id(), lease);
            }
        }
    }

    /** After they are, since one of them may have seen a lease that a later one ended. */
    public void removeReleased(Applied applied) {
        for (Decided ended : applied.released()) {
            byId.remove(ended.decision().id());
            longOnes.remove(ended.decision().id());
        }
    }
}
