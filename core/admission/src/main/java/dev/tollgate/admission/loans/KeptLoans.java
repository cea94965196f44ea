package dev.tollgate.admission.loans;

import dev.tollgate.admission.state.LeaderContext;
import dev.tollgate.admission.state.ResourceStates;
import dev.tollgate.ledger.Entry;
import dev.tollgate.ledger.Terms;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Ownership;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntFunction;

/**
 * Moves what this cell still holds of a retired owner's resources on to their heirs' terms. Its leases then go on, and
 * their room still comes back if this cell is lost. Only requests that follow the record bind this cell to the heir, so
 * no write-off can take what another cell's term still promises.
 */
final class KeptLoans {
    private final LeaderContext context;
    private final ResourceStates states;
    private final IntFunction<BorrowedLoan> loanFrom;
    private final Runnable onCoverChange;

    /** By closed resource, a stamp after which the former owner can have granted nothing. */
    private final Map<Integer, Long> keptSince = new HashMap<>();

    private final BitSet uncommitted = new BitSet();

    KeptLoans(LeaderContext context, IntFunction<BorrowedLoan> loanFrom, Runnable onCoverChange) {
        this.context = context;
        this.loanFrom = loanFrom;
        this.onCoverChange = onCoverChange;
        states = context.states();
    }

    void sweep() {
        Estate estate = states.estate();
        Terms terms = states.ledger().loans().terms();
        for (Ownership.Move move : estate.moves()) {
            int closed = move.from();
            int present = estate.presentOwnerOf(closed);
            // Until a fenced owner has an heir, the lender's terms stand in.
            int heir = states.ledger().fenced(present) ? move.formerOwner() : present;
            if (states.get(closed).reserved() > 0
                    && states.get(closed).rule.lapsesWithTheTerm()
                    && terms.mayPassOn(closed, estate)
                    && !states.ledger().fenced(heir)
                    && !uncommitted.get(closed)) {
                passOn(closed, heir);
            }
        }
    }

    /** The heir's first term must outlast all that was promised on the last one's. */
    private void passOn(int closed, int heir) {
        long since =
                keptSince.computeIfAbsent(closed, resource -> context.time().stamp());
        BorrowedLoan loan = heir == states.cell() ? null : loanFrom.apply(heir);
        if (loan != null && !(loan.hasTermFromAfter(since) && loan.state() == Loan.State.OPEN)) {
            loan.askForTermAfter(context.time().stamp());
            return;
        }
        uncommitted.set(closed);
        context.proposals().add(new Entry.PassOn(closed, heir), outcome -> {
            uncommitted.clear(closed);
            keptSince.remove(closed);
            if (loan != null) {
                loan.askForTermAfter(context.time().stamp());
            }
            onCoverChange.run();
        });
    }
}
