package dev.tollgate.admission.scheduling;

import static java.util.Objects.requireNonNull;

import dev.tollgate.admission.attempts.Attempt;
import dev.tollgate.admission.state.Calendar;
import dev.tollgate.admission.state.LeaderContext;
import dev.tollgate.admission.state.Peers;
import dev.tollgate.admission.state.ResourceState;
import dev.tollgate.admission.state.ResourceStates;
import dev.tollgate.admission.state.Room;
import dev.tollgate.ledger.Claims;
import dev.tollgate.ledger.DateBounds;
import dev.tollgate.ledger.TenantClaims;
import dev.tollgate.model.BillingPeriod;
import dev.tollgate.model.CoreHours;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Quota;
import dev.tollgate.model.Reasons;
import dev.tollgate.model.Tenant;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.placement.Verdict;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A rejection is final, so its reason must be true. To the planner, room looks taken until the cell that held it has said
 * otherwise. This finds the refusals that rest on such room, which is all that a cell holds if it has said nothing since
 * the query arrived.
 */
final class Doubts {
    private static final Set<String> SHORTAGES = Set.of(Reasons.NO_CAPACITY, Reasons.OVER_QUOTA, Reasons.OVER_BUDGET);

    private final ResourceStates states;
    private final Peers peers;
    private final Calendar calendar;

    Doubts(LeaderContext context) {
        states = context.states();
        peers = context.peers();
        calendar = context.calendar();
    }

    /** The rejection to give in place of the refusal, or null if its reason holds whatever the other cells have released. */
    Decision.@Nullable Rejection about(Attempt attempt, Decision.Rejection refusal, Function<Room, Plan> planning) {
        if (refusal.reason().equals(Reasons.OVER_BUDGET) && refusal.retryable() && mayHaveRenewed(refusal)) {
            return Refusals.dayInDoubt(refusal);
        }
        if (peers.all().isEmpty() || !refusal.retryable() || !SHORTAGES.contains(refusal.reason())) {
            return null;
        }
        Claims unconfirmed = unconfirmed(attempt);
        if (unconfirmed.size() == 0) {
            return null;
        }
        Plan ifReleased = planning.apply(states.without(unconfirmed));
        if (!(ifReleased.verdict() instanceof Verdict.Refuse anyway)) {
            return Refusals.unconfirmed(attempt.query, blockers(ifReleased.claims(), unconfirmed));
        }
        String reason = anyway.rejection().reason();
        if (reason.equals(Reasons.CONGESTED)) {
            return Refusals.unconfirmed(attempt.query, refusal.blockedBy());
        }
        return reason.equals(refusal.reason()) ? null : anyway.rejection();
    }

    /** Whether gossip, an echo or a reading of the date could show that it was never true. */
    static boolean mayRestOnOldNews(Decision.Rejection refusal, Peers peers) {
        String reason = refusal.reason();
        return refusal.retryable()
                && (reason.equals(Reasons.UNREACHABLE)
                        || reason.equals(Reasons.OVER_BUDGET)
                        || (SHORTAGES.contains(reason) && !peers.all().isEmpty()));
    }

    private boolean mayHaveRenewed(Decision.Rejection refusal) {
        DateBounds date = calendar.bounds();
        List<BillingPeriod> spent = refusal.blockedBy().stream()
                .filter(blocker -> states.named(blocker.resource()).resource().isBudget())
                .map(blocker -> requireNonNull(BillingPeriod.of(blocker.resource())))
                .toList();
        return calendar.isInDoubt()
                && !spent.isEmpty()
                && spent.stream().allMatch(period -> period.at(date.earliestMs()) < period.at(date.latestMs()));
    }

    /** Whether a cell that answers has yet to send figures from after the query arrived. */
    boolean awaitsNews(Attempt attempt) {
        return IntStream.range(0, states.estate().cellCount()).anyMatch(owner -> isBehind(owner, attempt));
    }

    /** A quote is answered at once, by the figures that there are. */
    private boolean isBehind(int owner, Attempt attempt) {
        return !attempt.isQuote && peers.useKnownSince(owner) < attempt.arrivedAt;
    }

    /** No money is given back, so old figures of such a budget are never too high. */
    private Claims unconfirmed(Attempt attempt) {
        boolean[] behind = new boolean[states.estate().cellCount()];
        for (int owner = 0; owner < behind.length; owner++) {
            behind[owner] = isBehind(owner, attempt);
        }
        int[] resources = usableBy(states.estate().tenants().of(attempt.query.tenant()));
        return new Claims(resources, new long[resources.length]).map((resource, none) -> {
            ResourceState state = states.get(resource);
            boolean old = behind[state.resource().owner()] || state.ownerSilent();
            return old
                            && (!state.resource().isBudget()
                                    || CoreHours.isBudget(state.resource().name()))
                    ? state.usedByOthers()
                    : Math.min(state.usedByOthers(), state.stranded());
        });
    }

    /** Of those that other cells use. Other tenants' limits are left out, since there may be very many. */
    private int[] usableBy(Tenant tenant) {
        List<ResourceState> usable = new ArrayList<>();
        for (ResourceState state : states.sitesAndLinks()) {
            if (state.usedByOthers() > 0) {
                usable.add(state);
                usable.addAll(states.poolsOpenTo(tenant, state));
            }
        }
        states.namedResources().stream()
                .filter(state -> state.usedByOthers() > 0)
                .forEach(usable::add);
        for (TenantLimit level : tenant.levels()) {
            Quota.setBy(level).keySet().forEach(quota -> usable.add(states.named(quota)));
        }
        Arrays.stream(TenantClaims.ofCoreHours(states.estate(), tenant, 1).resources())
                .forEach(budget -> usable.add(states.get(budget)));
        states.estate().keptCoresOf(tenant).forEach(quota -> usable.add(states.named(quota)));
        usable.addAll(TenantLimits.of(tenant, states).budgets());
        return usable.stream().mapToInt(state -> state.index).toArray();
    }

    private List<Decision.Blocker> blockers(Claims claims, Claims unconfirmed) {
        return IntStream.of(claims.resources())
                .mapToObj(states::get)
                .filter(state -> unconfirmed.amountOf(state.index) > 0 && !state.rule.isPool())
                .filter(state -> claims.amountOf(state.index) > state.free()
                        || !states.poolsOf(state).isEmpty())
                .map(state -> new Decision.Blocker(state.resource().name(), claims.amountOf(state.index), state.free()))
                .limit(Decision.Rejection.MAX_BLOCKERS)
                .toList();
    }
}
