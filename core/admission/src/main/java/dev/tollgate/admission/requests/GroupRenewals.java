package dev.tollgate.admission.requests;

import static java.util.Objects.requireNonNull;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.admission.loans.BorrowedLoan;
import dev.tollgate.admission.loans.CellLoans;
import dev.tollgate.admission.state.LeaderContext;
import dev.tollgate.admission.state.Parts;
import dev.tollgate.admission.state.Proposals;
import dev.tollgate.admission.state.Timeline;
import dev.tollgate.ledger.Entry;
import dev.tollgate.ledger.Outcome;
import dev.tollgate.ledger.Snapshot.HeldLease;
import dev.tollgate.model.Capability;
import dev.tollgate.model.GroupRenewal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Answers the rounds of groups of leases. Like {@link Promises}, it promises a member no more than its loans cover, and tells
 * what is down. It looks only at the group's {@link Suspects}.
 */
public final class GroupRenewals {
    private static final Answer TOO_EARLY = new Answer.Invalid(
            "group", "cannot be used until every replica and agent runs this release. Renew each lease by itself.");

    /** A round that waits for terms, and is then logged again as its own repeat. */
    private record Waiter(Request.RenewGroup request, Consumer<Answer> reply, Set<BorrowedLoan> loans, long since) {
        boolean isOver(long now) {
            return now - since >= Promises.LONGEST_WAIT
                    || loans.stream().allMatch(loan -> loan.hasTermFromAfter(since) || loan.ownerIsSilent());
        }
    }

    private final LeaderContext context;
    private final Timeline time;
    private final CellLoans loans;
    private final LoanCover cover;
    private final Suspects suspects;

    /** By group, the one that was renewed longest ago first. */
    private final Map<String, Long> renewedAt = new LinkedHashMap<>();

    private List<Waiter> waiters = new ArrayList<>();

    public GroupRenewals(LeaderContext context, CellLoans loans, Promises promises, List<String> groups) {
        this.context = context;
        this.loans = loans;
        time = context.time();
        cover = promises.cover();
        suspects = new Suspects(context, loans, promises::down);
        groups.forEach(this::noteRenewed);
        loans.listen(() -> time.at(time.now(), this::wake));
    }

    public void register(Parts parts) {
        parts.serve(Request.RenewGroup.class, this::renew);
        parts.at(Parts.Moment.SWEEP, suspects::sweep);
        parts.at(Parts.Moment.SWEEP, this::wake);
        parts.at(Parts.Moment.SWEEP, this::forgetIdleGroups);
        parts.at(Parts.Moment.RESIGNATION, this::resign);
    }

    /** It may say so for up to a minute after the group has ended. */
    public boolean knows(String group) {
        return renewedAt.containsKey(group);
    }

    private void noteRenewed(String group) {
        renewedAt.remove(group);
        renewedAt.put(group, time.now());
    }

    private void forgetIdleGroups() {
        for (var groups = renewedAt.entrySet().iterator(); groups.hasNext(); ) {
            Map.Entry<String, Long> oldest = groups.next();
            if (time.now() - oldest.getValue() <= Suspects.LONG_ENOUGH) {
                return;
            }
            suspects.forget(oldest.getKey());
            groups.remove();
        }
    }

    private void renew(Request.RenewGroup request, Consumer<Answer> reply) {
        if (context.states().estate().has(Capability.LEASE_GROUPS)) {
            propose(request, reply, true, suspects.mustSeeAllOf(request.id()));
        } else {
            context.proposals().add(new Entry.Barrier(), reply, outcome -> TOO_EARLY);
        }
    }

    private void propose(Request.RenewGroup request, Consumer<Answer> reply, boolean mayWait, boolean listsAll) {
        context.proposals()
                .add(new Entry.RenewGroup(request.id(), request.round(), listsAll), new Proposals.Listener() {
                    @Override
                    public void applied(Outcome outcome) {
                        if (!(outcome instanceof Outcome.GroupRenewed renewed)) {
                            reply.accept(new Answer.GroupUnknown());
                        } else if (!renewed.listsAll() && suspects.mustSeeAllOf(request.id())) {
                            propose(request, reply, mayWait, true);
                        } else {
                            answer(request, renewed, reply, mayWait);
                        }
                    }

                    @Override
                    public void abandoned() {
                        reply.accept(Answer.RESIGNED);
                    }
                });
    }

    private void answer(
            Request.RenewGroup request, Outcome.GroupRenewed renewed, Consumer<Answer> reply, boolean mayWait) {
        if (renewed.remainingS() == 0) { // Nothing could join a new group, so the ledger has kept none.
            reply.accept(new Answer.GroupRenewed(
                    new GroupRenewal(request.id(), request.round().round(), 0, renewed.gone(), Map.of())));
            return;
        }
        noteRenewed(request.id());
        double remainingS = Math.max(0, cover.withinGraceS(renewed.remainingS()));
        List<String> notRenewed = new ArrayList<>(renewed.gone());
        Set<BorrowedLoan> awaited = new LinkedHashSet<>();
        Suspects.OfGroup suspected = suspects.of(request.id(), request.round(), renewed);
        for (String id : suspected.onShortTerms()) {
            HeldLease lease = requireNonNull(context.leases().find(id), "a member is not held");
            if (cover.safeS(lease, time.now()) < remainingS) {
                notRenewed.add(id);
                List<BorrowedLoan> behind = mayWait ? loans.behind(lease.claims()) : List.of();
                if (behind.stream().noneMatch(BorrowedLoan::ownerIsSilent)) {
                    awaited.addAll(behind);
                }
            }
        }
        if (awaited.isEmpty()) {
            reply.accept(new Answer.GroupRenewed(
                    new GroupRenewal(request.id(), request.round().round(), remainingS, notRenewed, suspected.down())));
        } else {
            // A new leader has no terms yet. To name all that it borrows would bring it a renewal for each.
            long since = time.stamp();
            waiters.add(new Waiter(request, reply, awaited, since));
            awaited.forEach(loan -> loan.askForTermAfter(since));
        }
    }

    private void wake() {
        List<Waiter> earlier = waiters;
        waiters = new ArrayList<>();
        for (Waiter waiter : earlier) {
            if (waiter.isOver(time.now())) {
                propose(waiter.request, waiter.reply, false, suspects.mustSeeAllOf(waiter.request.id()));
            } else {
                waiters.add(waiter);
            }
        }
    }

    private void resign() {
        waiters.forEach(waiter -> waiter.reply.accept(Answer.RESIGNED));
        waiters.clear();
    }
}
