package dev.tollgate.admission.requests;

import static java.util.Objects.requireNonNull;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.admission.state.LeaderContext;
import dev.tollgate.admission.state.Parts;
import dev.tollgate.admission.state.Proposals;
import dev.tollgate.admission.state.ResourceState;
import dev.tollgate.admission.state.ResourceStates;
import dev.tollgate.admission.state.Timeline;
import dev.tollgate.ledger.Decided;
import dev.tollgate.ledger.Decisions;
import dev.tollgate.ledger.Entry;
import dev.tollgate.ledger.Outcome;
import dev.tollgate.ledger.Snapshot.HeldLease;
import dev.tollgate.ledger.TenantClaims;
import dev.tollgate.ledger.Transfer;
import dev.tollgate.model.Allowances;
import dev.tollgate.model.Capability;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Answers a relay that claims its site's allowance. The declared bytes are paid already, so money never refuses a claim: it
 * only decides how much of the margin is won. That money is booked like an admission's, on a loan if another cell owns the budget.
 * A later claim, for bytes beyond the first, is paid whole or refused.
 */
public final class AllowanceClaims {
    /** After that, a claim takes what the cell holds. */
    private static final long LONGEST_WAIT_FOR_A_LOAN = 1500 * Timeline.MILLISECOND;

    private static final Answer OVERTAKEN = new Answer.Overloaded("The topology or the lease has just changed.");

    private static final Answer REFUSED = new Answer.NotAllowed(true);

    /** So that no sum of bills overflows. */
    private static final long MOST_RESENT_MICRO_USD = 1L << 50;

    private record Key(String id, String site) {}

    private record Caller(Request.ClaimAllowance request, long resentMicroUsd, Consumer<Answer> reply) {}

    /** A relay asks a second node if the first is slow. Both wait here, or the second would win only what the first has left. */
    private static final class Pending {
        final List<Caller> callers = new ArrayList<>(1);
        final Estate estate;
        final Allowances allowances;
        final List<ResourceState> budgets;
        final long loansDueAt;
        long microUsd;

        /** Null for a site's first claim. */
        Transfer.@Nullable Claim raised;

        /** The least that a later claim asks for in all, and that caps or budgets are known to refuse. */
        long unpayableMicroUsd = Long.MAX_VALUE;

        Pending(Estate estate, Allowances allowances, List<ResourceState> budgets, long loansDueAt) {
            this.estate = estate;
            this.allowances = allowances;
            this.budgets = budgets;
            this.loansDueAt = loansDueAt;
        }

        long affordable(ToLongFunction<ResourceState> room) {
            return budgets.stream()
                    .mapToLong(budget -> budget.reachable() ? Math.max(0, room.applyAsLong(budget)) : 0)
                    .reduce(microUsd, Math::min);
        }
    }

    private final LeaderContext context;
    private final ResourceStates states;
    private final Decisions decisions;
    private final EndedPins endedPins;
    private final Map<Key, Pending> pending = new LinkedHashMap<>();
    private final Map<Key, Pending> unproposed = new LinkedHashMap<>();

    /** Of the pending claims, since a query's sites share its caps. */
    private final Map<String, Long> microUsdById = new HashMap<>();

    public AllowanceClaims(LeaderContext context, Decisions decisions, EndedPins endedPins) {
        this.context = context;
        this.decisions = decisions;
        this.endedPins = endedPins;
        states = context.states();
    }

    public void register(Parts parts) {
        parts.serve(Request.ClaimAllowance.class, this::claim);
        parts.at(Parts.Moment.RESIGNATION, () -> {
            pending.values().forEach(claim -> claim.callers.forEach(caller -> caller.reply.accept(Answer.RESIGNED)));
            pending.clear();
            unproposed.clear();
        });
    }

    private void claim(Request.ClaimAllowance request, Consumer<Answer> reply) {
        if (!states.estate().has(Capability.CLAIMED_ALLOWANCES)) {
            reply.accept(OVERTAKEN);
            return;
        }
        Key key = new Key(request.id(), request.site());
        Caller caller = new Caller(request, resentMicroUsd(request), reply);
        Pending claim = pending.computeIfAbsent(key, absent -> book(request, caller.resentMicroUsd));
        if (claim != null) {
            claim.callers.add(caller);
            return;
        }
        Answer unclaimed = context.leases().find(key.id) == null
                ? OVERTAKEN
                : caller.resentMicroUsd > 0 ? REFUSED : new Answer.Allowed(Allowances.Grant.FREE);
        context.proposals().add(new Entry.Read(key.id), new Proposals.Listener() {
            @Override
            public void applied(Outcome outcome) {
                answer(key, caller, outcome, unclaimed);
            }

            @Override
            public void abandoned() {
                reply.accept(Answer.RESIGNED);
            }
        });
    }

    private long resentMicroUsd(Request.ClaimAllowance request) {
        return request.resentBytes().isEmpty() || transferOf(request.id()) == null
                ? 0
                : (long) Math.ceil(
                        1e6 * allowancesOf(request).usdOf(request.site(), request.resentBytes(), states.estate()));
    }

    private Allowances allowancesOf(Request.ClaimAllowance request) {
        Decided admitted = requireNonNull(decisions.find(request.id()));
        Query query = requireNonNull(admitted.query());
        Placement placement = ((Decision.Admission) admitted.decision()).placement();
        return isPriced(request)
                ? Allowances.ofShares(query, placement, request.scale())
                : new Allowances(query, placement, request.scale());
    }

    /** An older node would drop the prices from a repeat's answer, and the relay would take the whole of each limit for paid. */
    private boolean isPriced(Request.ClaimAllowance request) {
        return request.countsMoney() && states.estate().has(Capability.PRICED_ALLOWANCES);
    }

    /** Null if there is nothing to log: no lease is held, that much has been claimed at the site, or its routes are free. */
    private @Nullable Pending book(Request.ClaimAllowance request, long resentMicroUsd) {
        Transfer transfer = transferOf(request.id());
        Transfer.Claim before = transfer == null ? null : transfer.claimAt(request.site());
        if (transfer == null
                || (before == null
                        ? resentMicroUsd > 0
                        : before.run() != request.run() || before.resentMicroUsd() >= resentMicroUsd)) {
            return null;
        }
        Estate estate = states.estate();
        Query query =
                requireNonNull(requireNonNull(decisions.find(request.id())).query());
        Allowances allowances = allowancesOf(request);
        long wholeMicroUsd = before == null
                ? (long) Math.ceil(allowances.marginUsd(request.site(), 1, estate) * 1e6)
                : resentMicroUsd - before.resentMicroUsd();
        if (wholeMicroUsd == 0) {
            return null;
        }
        List<ResourceState> budgets = Arrays.stream(
                        TenantClaims.ofBill(estate, estate.tenants().of(query.tenant()), 1)
                                .resources())
                .mapToObj(states::get)
                .toList();
        Pending claim = new Pending(estate, allowances, budgets, context.time().now() + LONGEST_WAIT_FOR_A_LOAN);
        long underWay = microUsdById.getOrDefault(query.id(), 0L);
        long leftMicroUsd = Math.max(0, transfer.leftUnderTheCaps(query, estate) - underWay);
        claim.microUsd = Math.min(wholeMicroUsd, leftMicroUsd);
        claim.microUsd = claim.affordable(ResourceState::free);
        claim.raised = before == null ? null : before.withResent(resentMicroUsd);
        if (before != null && (claim.microUsd < wholeMicroUsd || resentMicroUsd > MOST_RESENT_MICRO_USD)) {
            claim.microUsd = 0;
            if (leftMicroUsd < wholeMicroUsd || budgets.stream().allMatch(ResourceState::reachable)) {
                claim.unpayableMicroUsd = resentMicroUsd;
            }
        }
        for (ResourceState budget : budgets) {
            budget.markBooked(context.time().now());
            budget.addBooked(0, claim.microUsd);
        }
        count(query.id(), claim.microUsd);
        unproposed.put(new Key(query.id(), request.site()), claim);
        return claim;
    }

    /** Proposes those whose money the cell holds, or whose time is up. The sweep's timer bounds how late that is noticed. */
    public void proposeSecured() {
        for (var claims = unproposed.entrySet().iterator(); claims.hasNext(); ) {
            var next = claims.next();
            Pending claim = next.getValue();
            if (claim.affordable(ResourceState::earmarkable) == claim.microUsd
                    || context.time().now() >= claim.loansDueAt) {
                propose(next.getKey(), claim);
                claims.remove();
            }
        }
    }

    private void count(String id, long microUsd) {
        microUsdById.compute(id, (same, sum) -> {
            long total = (sum == null ? 0 : sum) + microUsd;
            return total == 0 ? null : total;
        });
    }

    private void propose(Key key, Pending claim) {
        // Its prices and budgets are those of the topology that it was booked under.
        boolean stale = states.estateAhead().charter().version()
                != claim.estate.charter().version();
        long heldMicroUsd = claim.affordable(ResourceState::earmarkable);
        boolean fails = stale || (claim.raised != null && (heldMicroUsd == 0 || heldMicroUsd < claim.microUsd));
        long microUsd = fails ? 0 : heldMicroUsd;
        claim.budgets.forEach(budget -> budget.addBooked(microUsd, -claim.microUsd));
        Entry entry = fails ? new Entry.Read(key.id) : new Entry.ClaimAllowance(key.id, toLog(key, claim, microUsd));
        context.proposals().add(entry, outcome -> {
            pending.remove(key);
            count(key.id, -claim.microUsd);
            claim.budgets.forEach(budget -> budget.addBooked(-microUsd, 0));
            claim.callers.forEach(caller -> answer(
                    key, caller, outcome, caller.resentMicroUsd >= claim.unpayableMicroUsd ? REFUSED : OVERTAKEN));
        });
    }

    private static Transfer.Claim toLog(Key key, Pending claim, long microUsd) {
        if (claim.raised != null) {
            return claim.raised;
        }
        double margin = claim.allowances.marginFor(key.site, microUsd / 1e6, claim.estate);
        return new Transfer.Claim(key.site, claim.callers.get(0).request.run(), margin, microUsd);
    }

    private void answer(Key key, Caller caller, Outcome outcome, Answer unclaimed) {
        Transfer transfer = transferOf(key.id);
        Transfer.Claim won = transfer == null ? null : transfer.claimAt(key.site);
        if (outcome instanceof Outcome.Refused) {
            caller.reply.accept(OVERTAKEN);
        } else if (!(outcome instanceof Outcome.Found found && found.record().held())) {
            endedPins.whenUnpinned(key.id, () -> caller.reply.accept(new Answer.NotAllowed(false)));
        } else if (won != null && won.run() != caller.request.run()) {
            caller.reply.accept(REFUSED);
        } else if (won == null || won.resentMicroUsd() < caller.resentMicroUsd) {
            caller.reply.accept(unclaimed);
        } else {
            Allowances.Prices prices = isPriced(caller.request)
                    ? allowancesOf(caller.request).pricesAt(key.site, won.margin(), states.estate())
                    : null;
            caller.reply.accept(
                    new Answer.Allowed(new Allowances.Grant(won.margin(), won.microUsd() / 1e6, false, prices)));
        }
    }

    private @Nullable Transfer transferOf(String id) {
        HeldLease lease = context.leases().find(id);
        return lease == null ? null : lease.transfer();
    }
}
