package dev.tollgate.admission.requests;

import dev.tollgate.admission.loans.BorrowedLoan;
import dev.tollgate.admission.loans.CellLoans;
import dev.tollgate.admission.state.LeaderContext;
import dev.tollgate.admission.state.Peer;
import dev.tollgate.admission.state.ResourceStates;
import dev.tollgate.admission.state.Timeline;
import dev.tollgate.ledger.Ledger;
import dev.tollgate.ledger.Loans;
import dev.tollgate.ledger.Snapshot.HeldLease;
import dev.tollgate.ledger.Terms;

/** For how long the loans under a lease are sure not to lapse, in seconds of its holder's clock. */
final class LoanCover {
    private final LeaderContext context;
    private final ResourceStates states;
    private final CellLoans loans;

    /** No term ends sooner. A term only ever grows, so this needs to be fresh only when a cell is added. */
    private long allTermsEndAt = Timeline.LONG_AGO;

    LoanCover(LeaderContext context, CellLoans loans) {
        this.context = context;
        this.loans = loans;
        states = context.states();
    }

    void review() {
        allTermsEndAt = Timeline.NEVER;
        for (Peer peer : context.peers().all()) {
            allTermsEndAt = Math.min(allTermsEndAt, loans.from(peer.cell).termEndsAt());
        }
    }

    /** From now, and for any lease at all. It spares most answers the walk through their claims. */
    double safeForAllS() {
        return allTermsEndAt == Timeline.NEVER
                ? Double.POSITIVE_INFINITY
                : secondsBetween(context.time().now(), allTermsEndAt) * (1 - Ledger.HOLDER_CLOCK_ERROR);
    }

    /** From that time. The holder counts from earlier still. */
    double safeS(HeldLease lease, long from) {
        double safeS = Double.POSITIVE_INFINITY;
        for (int index : lease.claims().resources()) {
            for (int owner : states.termOwnersOf(index)) {
                if (owner != states.cell()) {
                    double termS = secondsBetween(from, loans.from(owner).safeUntil(lease));
                    boolean onShare = termS < Loans.USUAL_LEASE_S
                            && states.ledger().loans().terms().isOnShare(lease, index, states.estate());
                    safeS = Math.min(safeS, Math.max(termS, onShare ? (double) Loans.USUAL_LEASE_S : 0));
                }
            }
        }
        for (BorrowedLoan lender : loans.lendersThatMustPin(lease)) {
            safeS = Math.min(safeS, Math.max(Terms.TERM_MS / 1e3, secondsBetween(from, lender.safeUntil(lease))));
        }
        return safeS * (1 - Ledger.HOLDER_CLOCK_ERROR);
    }

    /** No promise outlasts the grace after which a cell with an archive may be restored elsewhere. In whole milliseconds. */
    double withinGraceS(double seconds) {
        double graceS = Jurisdiction.graceLeftS(states.ledger(), context.outbox()) * (1 - Ledger.HOLDER_CLOCK_ERROR);
        return Math.floor(Math.min(seconds, graceS) * 1000) / 1000;
    }

    private static double secondsBetween(long from, long until) {
        return (until - from) / (double) Timeline.SECOND;
    }
}
