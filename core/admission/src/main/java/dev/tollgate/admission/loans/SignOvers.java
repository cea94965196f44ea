package dev.tollgate.admission.loans;

import dev.tollgate.admission.state.LeaderContext;
import dev.tollgate.admission.state.ResourceStates;
import dev.tollgate.admission.state.Timeline;
import dev.tollgate.ledger.Entry;
import dev.tollgate.ledger.Snapshot.HeldLease;
import dev.tollgate.ledger.TermRequest;
import dev.tollgate.ledger.Terms;
import dev.tollgate.model.Capability;
import dev.tollgate.model.Ownership;
import java.util.ArrayList;
import java.util.Collection;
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
    private long shortenedAt = Timeline.LONG_AGO;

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
        List<Integer> starting = new ArrayList<>();
        Map<Integer, Long> ready = new TreeMap<>();
        for (Ownership.Move move : states.estate().moves()) {
            int closed = move.from();
            List<BorrowedLoan> former = formerLoansOf(closed);
            Leaving step = leaving.get(closed);
            if (former.isEmpty()) {
                leaving.remove(closed);
            } else if (step == null && isSettled(closed) && isAnsweredForByItsOwner(closed)) {
                starting.add(closed);
            } else if (step != null && former.stream().allMatch(loan -> loan.hasTermFromAfter(step.since))) {
                ready.put(closed, step.longestS);
            }
        }
        if (context.time().now() - shortenedAt >= Timeline.SECOND) {
            shortenedAt = context.time().now();
            shorten();
        }
        if (!starting.isEmpty()) {
            start(starting);
        }
        if (!ready.isEmpty()) {
            uncommitted = true;
            context.proposals().add(new Entry.SignOver(states.version(), ready, false), outcome -> {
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
    private void start(List<Integer> resources) {
        long stamp = context.time().stamp();
        longestLeasesS(resources).forEach((closed, seconds) -> {
            Terms.Signer last = terms().signers().get(closed);
            leaving.put(closed, new Leaving(stamp, last == null ? seconds : last.longestS()));
            formerLoansOf(closed).forEach(loan -> loan.askForTermAfter(stamp));
        });
    }

    /** Once the longest lease has ended, a lender need not wait as long after this cell's fence. */
    private void shorten() {
        Map<Integer, Long> told = new TreeMap<>();
        terms().signers().forEach((closed, signer) -> {
            if (1000 * signer.longestS() > Terms.TERM_MS && states.get(closed).reserved() > 0) {
                told.put(closed, signer.longestS());
            }
        });
        if (told.isEmpty()) {
            return;
        }
        Map<Integer, Long> shorter = longestLeasesS(told.keySet());
        shorter.entrySet().removeIf(closed -> closed.getValue() >= told.getOrDefault(closed.getKey(), 0L));
        if (!shorter.isEmpty()) {
            context.proposals().add(new Entry.SignOver(states.version(), shorter, true), outcome -> {
                for (int closed : shorter.keySet()) {
                    loanFrom.apply(states.get(closed).resource().owner())
                            .askForTermAfter(context.time().stamp());
                }
            });
        }
    }

    /** By resource, and never less than a term. */
    private Map<Integer, Long> longestLeasesS(Collection<Integer> resources) {
        Map<Integer, Long> longestS = new TreeMap<>();
        resources.forEach(resource -> longestS.put(resource, Terms.TERM_MS / 1000));
        for (HeldLease lease : context.leases().all()) {
            for (int resource : lease.claims().resources()) {
                longestS.computeIfPresent(
                        resource, (same, seconds) -> Math.max(seconds, (lease.lengthMs() + 999) / 1000));
            }
        }
        return longestS;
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
