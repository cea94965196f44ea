package dev.tollgate.admission.loans;

import dev.tollgate.admission.state.LeaderContext;
import dev.tollgate.admission.state.ResourceStates;
import dev.tollgate.ledger.Entry;
import dev.tollgate.ledger.Snapshot.HeldLease;
import dev.tollgate.ledger.TermRequest;
import dev.tollgate.ledger.Terms;
import dev.tollgate.model.Capability;
import dev.tollgate.model.Ownership;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;

/**
 * Takes what this cell has borrowed of a resource that has moved off its former owners' terms, so that their loss ends no
 * lease. Until the last step, nothing is promised that they have not all granted.
 *
 * <ol>
 *   <li>Every cell logs the move. The present owner, having {@linkplain Cosigners cosigned}, grants a term that lists the closed index.
 *   <li>Each former owner grants a term whose lapse frees none of it.
 *   <li>The cell logs {@link Entry.SignOver}. The ledger refuses that after a new version, which starts the steps again.
 * </ol>
 */
final class SignOvers {
    /** The stamp at which the second step began, and the figure for {@link Terms.Signer}. */
    private record Leaving(long since, long longestS) {}

    private final LeaderContext context;
    private final ResourceStates states;
    private final IntFunction<BorrowedLoan> loanFrom;
    private final Runnable onCoverChange;
    /** By closed resource. */
    private final Map<Integer, Leaving> leaving = new TreeMap<>();

    private boolean uncommitted;

    SignOvers(LeaderContext context, IntFunction<BorrowedLoan> loanFrom, Runnable onCoverChange) {
        this.context = context;
        this.loanFrom = loanFrom;
        this.onCoverChange = onCoverChange;
        states = context.states();
    }

    void takeUpEstate() {
        leaving.clear();
    }

    void sweep() {
        if (uncommitted || !states.estate().has(Capability.SIGNED_OVER_LOANS)) {
            return;
        }
        Map<Integer, Long> starting = new TreeMap<>();
        Map<Integer, Long> ready = new TreeMap<>();
        for (Ownership.Move move : states.estate().moves()) {
            int closed = move.from();
            List<BorrowedLoan> former = formerLoansOf(closed);
            Leaving step = leaving.get(closed);
            if (former.isEmpty()) {
                leaving.remove(closed);
            } else if (step == null && isSettled(closed) && isAnsweredForByItsOwner(closed)) {
                starting.put(closed, Terms.TERM_MS);
            } else if (step != null && former.stream().allMatch(loan -> loan.hasTermFromAfter(step.since))) {
                ready.put(closed, step.longestS);
            }
        }
        if (!starting.isEmpty()) {
            start(starting);
        }
        if (!ready.isEmpty()) {
            uncommitted = true;
            context.proposals().add(new Entry.SignOver(states.version(), ready), outcome -> {
                uncommitted = false;
                ready.keySet().forEach(leaving::remove);
                onCoverChange.run();
            });
        }
    }

    /** For {@link TermRequest#passedOn}. */
    List<Integer> listedWith(int heir) {
        return states.passedOnTo(heir).stream()
                .filter(closed -> !isLeaving(closed, heir))
                .toList();
    }

    /** For {@link TermRequest#signedOver}. */
    Map<Integer, Long> awayFrom(int lender) {
        Map<Integer, Long> longestS = new TreeMap<>();
        leaving.forEach((closed, step) -> {
            if (isLeaving(closed, lender)) {
                longestS.put(closed, step.longestS);
            }
        });
        terms().signers().forEach((closed, signer) -> longestS.put(closed, signer.longestS()));
        longestS.keySet()
                .removeIf(closed -> states.get(closed).reserved() == 0
                        || states.get(closed).resource().owner() != lender);
        return longestS;
    }

    /** A loan that was signed over before keeps its figure, since its lender is not asked again. */
    private void start(Map<Integer, Long> longestMs) {
        for (HeldLease lease : context.leases().all()) {
            for (int resource : lease.claims().resources()) {
                longestMs.computeIfPresent(resource, (same, ms) -> Math.max(ms, lease.lengthMs()));
            }
        }
        long stamp = context.time().stamp();
        longestMs.forEach((closed, ms) -> {
            Terms.Signer last = terms().signers().get(closed);
            leaving.put(closed, new Leaving(stamp, last == null ? (ms + 999) / 1000 : last.longestS()));
            formerLoansOf(closed).forEach(loan -> loan.askForTermAfter(stamp));
        });
    }

    private List<BorrowedLoan> formerLoansOf(int closed) {
        return states.get(closed).reserved() == 0
                ? List.of()
                : terms().formerTermOwnersOf(closed, states.estate(), states.cell()).stream()
                        .map(loanFrom::apply)
                        .toList();
    }

    /** A move that some cell has not logged can still be lost, and its lender would then keep the loan out for ever. */
    private boolean isSettled(int closed) {
        return states.estate().successor(closed) < states.ledger().custody().settledResources();
    }

    /** Without that, nobody could free the room if this cell were lost. */
    private boolean isAnsweredForByItsOwner(int closed) {
        int owner = states.estate().presentOwnerOf(closed);
        return owner == states.cell()
                || owner == states.termOwnerOf(closed)
                || loanFrom.apply(owner).hasTermThatLists(closed);
    }

    private boolean isLeaving(int closed, int cell) {
        return leaving.containsKey(closed) && states.estate().presentOwnerOf(closed) != cell;
    }

    private Terms terms() {
        return states.ledger().loans().terms();
    }
}
