package dev.tollgate.admission.status;

import dev.tollgate.ledger.LedgerView;
import dev.tollgate.ledger.LoanRule;
import dev.tollgate.ledger.TermRequest;
import dev.tollgate.ledger.Terms;
import dev.tollgate.model.CapacityView.LoanView;
import dev.tollgate.model.CapacityView.Returns;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Resource;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What becomes of loans between cells that do not hear each other. No other part of the status knows how loans lapse. */
public final class LoanOutlook {
    private LoanOutlook() {}

    /** What a cell has out with one borrower, and when it returns if that one is silent. */
    public static List<LoanView> lentTo(LedgerView ledger, int borrower, boolean silent) {
        Estate estate = ledger.estate();
        List<LoanView> loans = new ArrayList<>();
        for (int resource : estate.ownedBy(ledger.cell())) {
            long amount = ledger.loans().outstanding(resource, borrower);
            if (amount > 0 && !estate.isLifted(resource) && !isBackWithItsHeir(ledger, resource, borrower)) {
                loans.add(LoanView.fromOwner(
                        estate.resource(resource).name(),
                        estate.cells().get(ledger.cell()).name(),
                        estate.cells().get(borrower).name(),
                        amount,
                        silent || ledger.fenced(borrower) ? returns(ledger, resource, borrower, amount) : null));
            }
        }
        return loans;
    }

    /** Whether a borrower that has not heard the owner for so long has outlived its term. Money is never taken back. */
    static boolean lapsed(Resource resource, long quietMs) {
        return quietMs >= Terms.TERM_MS && !resource.isBudget();
    }

    /** The borrower's ledger keeps the whole of a lapsed loan until it hears the owner again. */
    static long leftAfterLapse(Estate estate, int index, long borrowed, long reserved) {
        Resource resource = estate.resource(index);
        return Math.min(borrowed, Math.max(reserved, LoanRule.of(resource).standingShare(resource, estate)));
    }

    private static boolean isBackWithItsHeir(LedgerView ledger, int resource, int borrower) {
        Terms.Granted term = ledger.loans().terms().grantedTo(borrower);
        return term != null && term.isSignedOver(resource) && ledger.custody().isDrained(resource);
    }

    private static @Nullable Returns returns(LedgerView ledger, int resource, int borrower, long amount) {
        Terms.Granted term = ledger.loans().terms().grantedTo(borrower);
        if (term == null || term.isSignedOver(resource)) {
            return null;
        }
        long nowMs = ledger.clockMs();
        long termLeftMs = term.remainingMs(nowMs);
        long kept = ledger.estate().resource(resource).isBudget() ? amount : 0;
        kept += term.impliedShare(resource, ledger.estate());
        long leased = 0;
        long leasedForMs = 0;
        for (TermRequest.Pin pin : term.request().pins()) {
            if (pin.resource() == resource && pin.untilMs() == TermRequest.FOR_EVER) {
                kept += pin.amount();
            } else if (pin.resource() == resource && term.untilPassedMs(pin.untilMs(), nowMs) > termLeftMs) {
                leased += pin.amount();
                leasedForMs = Math.max(leasedForMs, term.untilPassedMs(pin.untilMs(), nowMs));
            }
        }
        kept = Math.min(kept, amount);
        leased = Math.min(leased, amount - kept);
        long lapsing = amount - kept - leased;
        if (kept > 0
                && ledger.fenced(borrower)
                && !ledger.mayHaveSpent(borrower, ledger.estate().resource(resource))) {
            leased += kept;
            leasedForMs = ledger.reclaimableInMs(resource, borrower);
        }
        return new Returns(lapsing, termLeftMs / 1e3, leased, leased == 0 ? 0 : leasedForMs / 1e3);
    }
}
