package dev.tollgate.simulation.invariants;

import dev.tollgate.ledger.Applied;
import dev.tollgate.ledger.Snapshot;
import dev.tollgate.model.Event;
import dev.tollgate.model.Query;
import dev.tollgate.model.TenantLimit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * No lease's deadline is more than its levels' least {@code max_run_s} after the first admission of its line of
 * replacements, in lease time. {@link LeasesHonoured} ties each promise to the deadline.
 */
public final class RunsEndInTime implements Invariant {
    private record Admitted(Query query, double maxRunS) {}

    private final Capacities capacities;
    private final List<Admitted> inBatch = new ArrayList<>();
    private final Map<String, Double> endsMs = new HashMap<>();

    RunsEndInTime(Capacities capacities) {
        this.capacities = capacities;
    }

    @Override
    public void recorded(int cell, Event event) {
        if (event instanceof Event.Admit admit) {
            inBatch.add(new Admitted(
                    admit.query(),
                    Holdings.capOf(admit.query(), capacities.estateOf(cell).charter(), TenantLimit::maxRunS)));
        }
    }

    @Override
    public void committed(int cell, Applied applied) {
        for (Admitted one : inBatch) {
            endsMs.put(
                    one.query.id(),
                    Math.min(
                            applied.books().clockMs() + 1000 * one.maxRunS,
                            endsMs.getOrDefault(one.query.replaces(), Double.POSITIVE_INFINITY)));
        }
        inBatch.clear();
        for (Snapshot.HeldLease lease : applied.held()) {
            if (lease.deadlineMs() > endsMs.getOrDefault(lease.id(), Double.POSITIVE_INFINITY)) {
                throw new Violation(
                        this,
                        lease.id() + " lasts until " + lease.deadlineMs() + ", but its max_run_s ends at "
                                + endsMs.get(lease.id()));
            }
        }
    }
}
