package dev.tollgate.admission.leader;

import dev.tollgate.admission.state.LeaderContext;
import dev.tollgate.admission.state.Parts;
import dev.tollgate.ledger.Decided;
import dev.tollgate.ledger.Decisions;
import dev.tollgate.ledger.Snapshot.HeldLease;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Query;
import dev.tollgate.model.Resource;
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

    private static final int SORTED_PER_SWEEP = 10_000;

    private final LeaderContext context;
    private final Decisions decisions;
    private final Queue<String> unread = new ArrayDeque<>();
    /** These reserve no site or link, so only this reading keeps a drained site from being called empty. */
    private final Queue<String> unreadOnSpare = new ArrayDeque<>();

    /** Those that are in neither queue yet. */
    private final Queue<HeldLease> unsorted;

    RunningQueries(LeaderContext context, Decisions decisions, List<HeldLease> inherited) {
        this.context = context;
        this.decisions = decisions;
        unsorted = new ArrayDeque<>(inherited);
        sortSome();
        sayWhetherIncomplete();
    }

    private void sortSome() {
        for (int sorted = 0; sorted < SORTED_PER_SWEEP && !unsorted.isEmpty(); sorted++) {
            HeldLease lease = unsorted.remove();
            (isOnSpareAlone(lease) ? unreadOnSpare : unread).add(lease.id());
        }
    }

    private void sayWhetherIncomplete() {
        context.states().spareDemand().setIncomplete(!unsorted.isEmpty() || !unreadOnSpare.isEmpty());
    }

    void register(Parts parts) {
        parts.at(Parts.Moment.SWEEP, this::readSome);
    }

    private boolean isOnSpareAlone(HeldLease lease) {
        for (int index : lease.claims().resources()) {
            Resource.Kind kind = context.states().get(index).resource().kind();
            if (kind == Resource.Kind.COMPUTE || kind == Resource.Kind.LINK) {
                return false;
            }
        }
        return true;
    }

    /** A cell whose queries have no deadlines reads no others. */
    private void readSome() {
        sortSome();
        read(unreadOnSpare);
        sayWhetherIncomplete();
        if (context.pricing().hasSeenDeadlines()) {
            read(unread);
        }
    }

    private void read(Queue<String> ids) {
        int left = INPUTS_PER_SWEEP;
        while (left > 0 && !ids.isEmpty()) {
            String id = ids.remove();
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
