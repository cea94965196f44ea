package dev.tollgate.admission.loans;

import dev.tollgate.admission.state.LeaderContext;
import dev.tollgate.admission.state.ResourceState;
import dev.tollgate.admission.state.ResourceStates;
import dev.tollgate.ledger.Entry;
import dev.tollgate.model.Estate;
import dev.tollgate.model.FeatureLevel;
import dev.tollgate.model.Ownership;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;

/**
 * Puts what this cell has borrowed of a resource that has moved on the heir's terms, as well as its lender's. The heir then
 * knows for how long it is promised, and has the room back even if this cell and the lender are lost together.
 */
final class Cosigners {
    private final LeaderContext context;
    private final ResourceStates states;
    private final IntFunction<BorrowedLoan> loanFrom;
    private final BitSet uncommitted = new BitSet();

    Cosigners(LeaderContext context, IntFunction<BorrowedLoan> loanFrom) {
        this.context = context;
        this.loanFrom = loanFrom;
        states = context.states();
    }

    void sweep() {
        Estate estate = states.estate();
        Map<Integer, List<Integer>> byHeir = new TreeMap<>();
        for (Ownership.Move move : estate.moves()) {
            int heir = estate.presentOwnerOf(move.from());
            if (lacksCosigner(states.get(move.from()), heir)) {
                byHeir.computeIfAbsent(heir, cell -> new ArrayList<>()).add(move.from());
            }
        }
        byHeir.forEach(this::cosign);
    }

    /** A loan that can be passed on is left to {@link KeptLoans}. */
    private boolean lacksCosigner(ResourceState closed, int heir) {
        return closed.reserved() > 0
                && !closed.owned
                && closed.rule.lapsesWithTheTerm()
                && heir != states.cell()
                && !uncommitted.get(heir)
                && !states.ledger().fenced(heir)
                && states.estate().hasLevel(FeatureLevel.OLDEST)
                && !states.termOwnersOf(closed.index).contains(heir)
                && !states.ledger().loans().terms().mayPassOn(closed.index, states.estate());
    }

    /** It waits for a fresh term, so that no lease is bound to an heir that is away. */
    private void cosign(int heir, List<Integer> closed) {
        BorrowedLoan loan = loanFrom.apply(heir);
        if (loan.state() != Loan.State.OPEN) {
            loan.askForTermAfter(context.time().stamp());
            return;
        }
        uncommitted.set(heir);
        context.proposals().add(new Entry.Cosign(closed, heir), outcome -> {
            uncommitted.clear(heir);
            loan.cosigned();
        });
    }
}
