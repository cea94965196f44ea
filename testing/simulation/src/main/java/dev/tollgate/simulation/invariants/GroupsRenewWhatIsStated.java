package dev.tollgate.simulation.invariants;

import dev.tollgate.admission.Request;
import dev.tollgate.ledger.Applied;
import dev.tollgate.ledger.Batch;
import dev.tollgate.ledger.Entry;
import dev.tollgate.ledger.Ledger;
import dev.tollgate.ledger.Outcome;
import dev.tollgate.ledger.Snapshot.HeldLease;
import dev.tollgate.replay.world.LeaderProcess;
import java.util.HashMap;
import java.util.Map;

/**
 * A group keeps a lease only while its holder states it: a lease ends within its length, in lease time, of the last round that
 * stated it. A round renews no lease that has been resumed, nor any past its {@code max_run_s}.
 */
public final class GroupsRenewWhatIsStated implements Invariant {
    private final GroupStatements statements = new GroupStatements();

    /** As of the last batch. */
    private final Map<String, HeldLease> held = new HashMap<>();

    /** By cell, for each lease that has been in a group, the lease time by which it must have ended. */
    private final Map<Integer, Map<String, Long>> endsByMs = new HashMap<>();

    @Override
    public void requested(LeaderProcess leader, Request request) {
        statements.requested(request);
    }

    @Override
    public void advanced(int cell, Ledger ledger, Batch batch, Applied applied) {
        long clockMs = applied.books().clockMs();
        Map<String, Long> ends = endsByMs.computeIfAbsent(cell, first -> new HashMap<>());
        Map<String, HeldLease> changed = new HashMap<>();
        applied.held().forEach(lease -> changed.put(lease.id(), lease));
        for (int place = 0; place < batch.entries().size(); place++) {
            if (batch.entries().get(place) instanceof Entry.RenewGroup entry
                    && applied.outcomes().get(place) instanceof Outcome.GroupRenewed renewed) {
                for (String id : statements.renewed(entry.name(), entry.round().round(), renewed.gone())) {
                    HeldLease lease = held.getOrDefault(id, changed.get(id));
                    if (lease == null || !mayBeRenewed(lease, clockMs + (long) (1000 * renewed.remainingS()))) {
                        throw new Violation(
                                this, entry + " renewed " + id + " at " + clockMs + ", though it is " + lease);
                    }
                    ends.merge(id, clockMs + lease.lengthMs() + Ledger.MAX_TICK_MS, Math::max);
                }
            } else if (batch.entries().get(place) instanceof Entry.Renew renew) {
                renewedAlone(renew.id(), clockMs, ends);
            } else if (batch.entries().get(place) instanceof Entry.Resume resume) {
                renewedAlone(resume.id(), clockMs, ends);
            }
        }
        held.putAll(changed);
        applied.released().forEach(ended -> {
            held.remove(ended.decision().id());
            ends.remove(ended.decision().id());
        });
        ends.forEach((id, endMs) -> {
            if (clockMs >= endMs) {
                throw new Violation(
                        this, id + " is still held at " + clockMs + ", though nobody renewed it past " + endMs);
            }
        });
    }

    private void renewedAlone(String id, long clockMs, Map<String, Long> ends) {
        HeldLease lease = held.get(id);
        if (lease != null) {
            ends.computeIfPresent(id, (same, endMs) -> clockMs + lease.lengthMs() + Ledger.MAX_TICK_MS);
        }
    }

    /** A batch has at most one tick, and a promise leaves one out. So the clock at the batch's end does for any of its entries. */
    private static boolean mayBeRenewed(HeldLease lease, long promisedMs) {
        return lease.resumption() == null && (lease.runLimitMs() == null || promisedMs <= lease.runLimitMs());
    }
}
