package dev.tollgate.admission.leader;

import dev.tollgate.admission.state.LeaderContext;
import dev.tollgate.admission.state.Parts;
import dev.tollgate.ledger.Decided;
import dev.tollgate.ledger.Decisions;
import dev.tollgate.ledger.Snapshot.HeldLease;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Query;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;

/**
 * Tells a new leader what the queries that earlier ones admitted want above their floors. Without that, it would count
 * their spare capacity as idle. A lease does not say, so their decisions are read, a few in each sweep.
 */
final class RunningQueries {
    /** A decision's cost goes with its inputs. These take a few milliseconds. */
    private static final int INPUTS_PER_SWEEP = 600;

    private final LeaderContext context;
    private final Decisions decisions;
    private final Queue<String> unread = new ArrayDeque<>();

    RunningQueries(LeaderContext context, Decisions decisions, List<HeldLease> inherited) {
        this.context = context;
        this.decisions = decisions;
        inherited.forEach(lease -> unread.add(lease.id()));
    }

    void register(Parts parts) {
        parts.at(Parts.Moment.SWEEP, this::readSome);
    }

    /** A cell whose queries have no deadlines never reads any. */
    private void readSome() {
        int left = context.pricing().hasSeenDeadlines() ? INPUTS_PER_SWEEP : 0;
        while (left > 0 && !unread.isEmpty()) {
            String id = unread.remove();
            Decided decided = context.leases().find(id) == null ? null : decisions.find(id);
            Query query = decided == null ? null : decided.query();
            if (decided != null && query != null && decided.decision() instanceof Decision.Admission admission) {
                context.states()
                        .spareDemand()
                        .add(query, admission.placement(), context.states().estate());
                context.pricing().inherited(query, admission.placement());
                left -= query.inputs().size();
            }
        }
    }
}
