package dev.tollgate.admission.loans;

import dev.tollgate.admission.cells.PeerCell;
import dev.tollgate.admission.state.LeaderContext;
import dev.tollgate.admission.state.Proposals;
import dev.tollgate.admission.state.ResourceState;
import dev.tollgate.admission.state.ResourceStates;
import dev.tollgate.ledger.Entry;
import dev.tollgate.ledger.Loans;
import dev.tollgate.ledger.Outcome;
import java.util.Arrays;

/** Proposes a rise of a loan's counter, and plans ahead on it. Both owner and borrower use it. */
final class LoanCounters {
    private final ResourceStates states;
    private final Proposals proposals;

    LoanCounters(LeaderContext context) {
        states = context.states();
        proposals = context.proposals();
    }

    /** The other side is told once the counter is committed, if this side is the one that decides it. */
    void raiseLent(ResourceState state, PeerCell other, long total) {
        int borrower = borrower(state, other);
        if (total <= states.ahead().lent(state.index, borrower)) {
            return;
        }
        states.ahead().setLent(state.index, borrower, total);
        states.recountLoans(state);
        proposals.add(new Entry.Lent(state.index, borrower, total), outcome -> {
            other.urgent |= state.owned;
            reconcile(state, borrower, outcome);
        });
    }

    void raiseReturned(ResourceState state, PeerCell other, long total) {
        int borrower = borrower(state, other);
        if (total <= states.ahead().returned(state.index, borrower)) {
            return;
        }
        states.ahead().setReturned(state.index, borrower, total);
        states.recountLoans(state);
        proposals.add(new Entry.Returned(state.index, borrower, total), outcome -> {
            other.urgent |= !state.owned;
            reconcile(state, borrower, outcome);
        });
    }

    void raiseLongestLease(int owner, int borrower, PeerCell other, long seconds) {
        if (seconds > states.ahead().longestLeaseS(owner, borrower)) {
            states.ahead().setLongestLeaseS(owner, borrower, seconds);
            Arrays.stream(states.ownedBy(owner)).forEach(resource -> states.touch(states.get(resource)));
            proposals.add(new Entry.LongestLease(owner, borrower, seconds), outcome -> other.urgent = true);
        }
    }

    /** Proposes a write-off, or that one was heard of. Only the ledger works out what it does to the counters. */
    void writeOff(Entry entry, int owner, PeerCell other, Runnable then) {
        proposals.add(entry, outcome -> {
            for (int resource : states.ownedBy(owner)) {
                ResourceState state = states.get(resource);
                reconcile(state, borrower(state, other), new Outcome.Done());
                states.touch(state);
            }
            other.urgent = true;
            then.run();
        });
    }

    /** A grant is refused if a lower capacity or a fence got into the log before it. The plan then falls back. */
    private void reconcile(ResourceState state, int borrower, Outcome outcome) {
        Loans committed = states.books().loans();
        Loans ahead = states.ahead();
        long lent = committed.lent(state.index, borrower);
        long returned = committed.returned(state.index, borrower);
        if (outcome instanceof Outcome.Refused
                || lent > ahead.lent(state.index, borrower)
                || returned > ahead.returned(state.index, borrower)) {
            ahead.setLent(state.index, borrower, lent);
            ahead.setReturned(state.index, borrower, returned);
            states.recountLoans(state);
        }
    }

    private int borrower(ResourceState state, PeerCell other) {
        return state.owned ? other.cell : states.cell();
    }
}
