package dev.tollgate.admission.scheduling;

import dev.tollgate.admission.attempts.Attempt;
import dev.tollgate.admission.state.LeaderContext;
import dev.tollgate.admission.state.ResourceStates;
import dev.tollgate.ledger.Claims;
import dev.tollgate.ledger.LoanRule;
import dev.tollgate.model.Decision;
import dev.tollgate.placement.Costs;
import dev.tollgate.placement.Planner;
import dev.tollgate.placement.Verdict;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Plans a queue of queries side by side, all against the same room. They are then booked one by one, and each is priced
 * again first. Bookings only raise prices, so a fresh plan could save no more than the draft's own price has risen.
 */
public final class Drafts {
    private static final int PLANNERS = 8;

    /** Fewer are not worth waking other threads for. */
    private static final int FEWEST = 32;

    /** A draft stands while its price has risen by no more than this share of its query's value. */
    private static final double MOST_REGRET = 0.05;

    /** {@code charge} is what its sites and links cost when it was made. A refusal has no prices. */
    private record Draft(Plan plan, @Nullable Costs prices, double charge) {}

    private final LeaderContext context;
    private final ResourceStates states;
    private final TenantPlanner tenants;
    private final List<Planner> planners = new ArrayList<>();

    private int generation = -1;
    private @Nullable Draft[] drafts = new Draft[0];

    public Drafts(LeaderContext context) {
        this.context = context;
        states = context.states();
        tenants = new TenantPlanner(states);
    }

    /** Drafts the attempts, if that pays, and forgets earlier drafts. Returns whether it did. */
    public boolean make(List<Attempt> due, long turnEnds) {
        drafts = new Draft[due.size() < FEWEST || nothingIsPriced() ? 0 : due.size()];
        if (drafts.length == 0) {
            return false;
        }
        if (generation != context.pricing().generation()) {
            generation = context.pricing().generation();
            planners.clear();
        }
        while (planners.size() < PLANNERS) {
            planners.add(context.pricing().newPlanner());
        }
        List<IntConsumer> hands = new ArrayList<>();
        planners.forEach(planner -> hands.add(place -> drafts[place] = draft(planner, due.get(place), turnEnds)));
        context.outbox().sideBySide(drafts.length, hands);
        return true;
    }

    /** The draft for that place in the queue, if it still stands. A refusal does, since the room has only shrunk. */
    public @Nullable Plan standing(int place) {
        Draft draft = place < drafts.length ? drafts[place] : null;
        if (draft == null || !(draft.plan.verdict() instanceof Verdict.Place placed)) {
            return draft == null ? null : draft.plan;
        }
        Claims claims = draft.plan.claims();
        if (!fits(claims)) {
            return null;
        }
        Decision.Admission admission = placed.admission();
        double rise = charge(draft.prices, claims) - draft.charge;
        double cost = admission.cost() + Math.max(0, rise);
        if (!(rise <= MOST_REGRET * admission.threshold() && cost <= admission.threshold())) {
            return null;
        }
        return draft.plan.admitting(
                new Decision.Admission(admission.id(), admission.placement(), cost, admission.threshold()));
    }

    /** On an idle estate all is free, and prices that were taken there would stay so. */
    private boolean nothingIsPriced() {
        return states.sitesAndLinks().stream().allMatch(state -> state.used() == 0);
    }

    private boolean fits(Claims claims) {
        for (int claim = 0; claim < claims.size(); claim++) {
            if (claims.amounts()[claim] > states.free(claims.resources()[claim])) {
                return false;
            }
        }
        return true;
    }

    private double charge(@Nullable Costs prices, Claims claims) {
        double charge = 0;
        for (int claim = 0; prices != null && claim < claims.size(); claim++) {
            int resource = claims.resources()[claim];
            if (states.get(resource).rule == LoanRule.SITE_OR_LINK) {
                charge += prices.cost(resource, (double) claims.amounts()[claim]);
            }
        }
        return charge;
    }

    /**
     * Null for a query that must be planned by itself: one that has waited may hold room, which it gives up only when
     * its turn comes, and so does a replacement. Faults, too, are dealt with there.
     */
    private @Nullable Draft draft(Planner planner, Attempt attempt, long turnEnds) {
        long before = context.outbox().stopwatch();
        if (before > turnEnds || attempt.waits > 0 || attempt.query.replaces() != null) {
            return null;
        }
        try {
            Plan plan = tenants.plan(
                    attempt.query,
                    attempt.value,
                    (query, value, room) -> planner.planAtSpeed(
                            query, attempt.floorAt(context.time().now()), value, room));
            Costs prices = plan.verdict() instanceof Verdict.Place ? planner.prices(attempt.query, states) : null;
            attempt.planningTime = context.outbox().stopwatch() - before;
            return new Draft(plan, prices, charge(prices, plan.claims()));
        } catch (RuntimeException fault) {
            return null;
        }
    }
}
