package dev.tollgate.simulation.invariants;

import static java.util.Objects.requireNonNull;

import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Event;
import dev.tollgate.model.Placement;
import dev.tollgate.model.TenantLimit;
import java.util.HashMap;
import java.util.Map;

/**
 * Other checks excuse a shrink from newer limits. So it must be one: it takes no more of any site or link than the query
 * that it replaces, and less of one, with no larger bill and, above its tenant's cap, no longer lease.
 */
public final class ShrinksGiveBack implements Invariant {
    /** The ledger keeps millionths of a dollar, and whole milliseconds. */
    private static final double USD_STEP = 1e-6;

    private static final double LEASE_STEP_S = 1e-3;

    private final Map<Integer, ClusterConfig> configs = new HashMap<>();
    private final Map<String, Event.Admit> admitted = new HashMap<>();

    @Override
    public void recorded(int cell, Event event) {
        if (event instanceof Event.Amend amend) {
            configs.put(cell, amend.charter());
        } else if (event instanceof Event.Admit admit) {
            admitted.put(admit.id(), admit);
            if (admit.onlyShrinks()) {
                check(admit, requireNonNull(configs.get(cell)));
            }
        }
    }

    private void check(Event.Admit admit, ClusterConfig config) {
        Event.Admit old = admitted.get(admit.query().replaces());
        if (old == null) {
            throw new Violation(this, admit.id() + " shrinks no query");
        }
        Placement before = old.decision().placement();
        Placement after = admit.decision().placement();
        if (exceeds(after, before) || !exceeds(before, after)) {
            throw new Violation(this, admit.id() + " takes more room, or gives none back");
        }
        if (after.usd() > before.usd() + USD_STEP) {
            throw new Violation(this, admit.id() + " has a larger bill");
        }
        double capS = Holdings.capOf(admit.query(), config, TenantLimit::maxLeaseS);
        if (admit.query().leaseS() > Math.max(capS, old.query().leaseS() + LEASE_STEP_S)) {
            throw new Violation(this, admit.id() + " has a longer lease, above its tenant's cap");
        }
    }

    private static boolean exceeds(Placement one, Placement other) {
        return exceeds(one.reserved().millicores(), other.reserved().millicores())
                || exceeds(one.reserved().kbps(), other.reserved().kbps())
                || exceeds(one.reserved().thousandths(), other.reserved().thousandths());
    }

    private static boolean exceeds(Map<String, Long> one, Map<String, Long> other) {
        return one.entrySet().stream().anyMatch(held -> held.getValue() > other.getOrDefault(held.getKey(), 0L));
    }
}
