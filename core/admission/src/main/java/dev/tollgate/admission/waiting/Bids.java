package dev.tollgate.admission.waiting;

import dev.tollgate.admission.attempts.Attempt;
import dev.tollgate.admission.state.LeaderContext;
import dev.tollgate.admission.state.ResourceState;
import dev.tollgate.admission.state.ResourceStates;
import dev.tollgate.admission.state.Room;
import dev.tollgate.admission.state.Timeline;
import dev.tollgate.admission.waiting.Forecasts.Forecast;
import dev.tollgate.ledger.Claims;
import dev.tollgate.model.Capability;
import dev.tollgate.model.Decision;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Chooses this cell's best waiter for each resource: the one for which it asks the owner for a {@link Holds hold}. A query
 * bids for all that it lacks or for nothing, and each of its plans judges the bid again.
 */
final class Bids {
    /**
     * @param needs of what it will take, the resources that it has lacked
     * @param costs by resource, what its hold was taken to cost
     */
    private record Wish(Claims needs, long countsFrom, long start, Map<Integer, Double> costs) {}

    private final ResourceStates states;
    private final Timeline time;
    private final RunningQueries running;
    private final Forecasts forecasts;
    private final Holds holds;
    private final Map<Attempt, Wish> wishes = new HashMap<>();

    Bids(LeaderContext context, RunningQueries running, Forecasts forecasts, Holds holds) {
        states = context.states();
        time = context.time();
        this.running = running;
        this.forecasts = forecasts;
        this.holds = holds;
    }

    /** Makes, renews or withdraws the bid of a query that was refused. It must fit in time, afford that, and be worth it. */
    void consider(Attempt attempt, List<Decision.Blocker> blockers, Function<Room, Claims> plan) {
        Wish old = wishes.get(attempt);
        if (old == null && blockers.stream().noneMatch(blocker -> couldHelp(attempt, blocker))) {
            return;
        }
        Claims had = old == null ? Claims.NONE : old.needs;
        Claims claims = plan.apply(forecasts.roomAt(attempt.waitsUntil));
        Claims lacking = claims.map((resource, amount) -> amount - states.free(resource));
        Claims needs = claims.map((resource, amount) ->
                canBeHeld(states.get(resource)) && (lacking.amountOf(resource) > 0 || had.amountOf(resource) > 0)
                        ? amount
                        : 0);
        long start = time.now();
        double cost = 0;
        Map<Integer, Double> costs = new HashMap<>(old == null ? Map.of() : old.costs);
        boolean open = true;
        for (int resource : needs.resources()) {
            ResourceState state = states.get(resource);
            forecasts.ask(attempt, state);
            Forecast forecast = forecasts
                    .untilFree(state, needs.amountOf(resource))
                    .costingAtMost(costs.getOrDefault(resource, Double.POSITIVE_INFINITY));
            costs.put(resource, forecast.cost());
            start = Math.max(start, forecast.at());
            cost += forecast.cost();
            open &= holds.isOpenTo(attempt, state);
        }
        // The second plan is at the prices that the query will meet, when all but its own room may be taken.
        if (open
                && lacksAny(needs)
                && isWorthIt(attempt, new Forecast(start, cost))
                && plan.apply(states.without(withTheirSites(lacking, claims))).size() > 0) {
            // Queries that end by the start may use the room. If that could move it on, they would put it off for ever.
            place(
                    attempt,
                    old != null && old.start > time.now() && old.start < start
                            ? new Wish(needs, old.countsFrom, old.start, costs)
                            : new Wish(needs, countsFrom(start), start, costs),
                    had);
        } else {
            withdraw(attempt);
        }
    }

    /** The planned end of the most overdue query that is expected to end by the start, with a margin for messages' trips. */
    private long countsFrom(long start) {
        return 2 * time.now() - start - WaitingRules.TICK;
    }

    void withdraw(Attempt attempt) {
        Wish wish = wishes.isEmpty() ? null : wishes.remove(attempt);
        for (int resource : (wish == null ? Claims.NONE : wish.needs).resources()) {
            holds.setOwnBid(states.get(resource), null);
        }
    }

    /** Follows a change of the resource. Returns the bidder if it now has all that it needs. */
    @Nullable
    Attempt review(ResourceState state) {
        Attempt bidder = holds.bidderFor(state);
        if (bidder != null && !holds.isOpenTo(bidder, state)) {
            withdraw(bidder);
            return null;
        }
        return bidder == null || lacksAny(needsOf(bidder)) ? null : bidder;
    }

    Claims needsOf(Attempt attempt) {
        Wish wish = wishes.isEmpty() ? null : wishes.get(attempt);
        return wish == null ? Claims.NONE : wish.needs;
    }

    private void place(Attempt attempt, Wish wish, Claims had) {
        wishes.put(attempt, wish);
        for (int resource : wish.needs.max(had).resources()) {
            ResourceState state = states.get(resource);
            Attempt lesser = holds.bidderFor(state);
            if (lesser != null && lesser != attempt) {
                withdraw(lesser);
            }
            long amount = wish.needs.amountOf(resource);
            holds.setOwnBid(state, amount == 0 ? null : new Holds.OwnBid(attempt, amount, wish.countsFrom, wish.start));
        }
    }

    /** It spares most queries the plans. Where the next release is enough by itself, the order of the line settles it. */
    private boolean couldHelp(Attempt attempt, Decision.Blocker blocker) {
        ResourceState state = states.named(blocker.resource());
        long missing = blocker.needed() - blocker.free();
        return missing > 1
                && holds.isOpenTo(attempt, state)
                && !running.nextEndFrees(state, blocker.needed(), attempt.waitsUntil)
                && askWithPools(attempt, state)
                && isWorthIt(attempt, forecasts.untilFree(state, state.free() + missing));
    }

    private boolean askWithPools(Attempt attempt, ResourceState state) {
        states.poolsOf(state).stream().findFirst().ifPresent(shared -> forecasts.ask(attempt, shared));
        return forecasts.ask(attempt, state);
    }

    private boolean lacksAny(Claims needs) {
        return needs.map((resource, amount) -> amount - states.get(resource).unreserved())
                        .size()
                > 0;
    }

    /** What falls free of a pool does so of its site too. */
    private Claims withTheirSites(Claims lacking, Claims claims) {
        return claims.map((resource, amount) -> Math.max(
                lacking.amountOf(resource),
                states.poolsOf(states.get(resource)).stream()
                        .mapToLong(pool -> lacking.amountOf(pool.index))
                        .sum()));
    }

    /** A site with guarantees is held through its pools, which leaves other tenants' guarantees alone. */
    private boolean canBeHeld(ResourceState state) {
        return states.poolsOf(state).isEmpty()
                && !state.resource().isBudget()
                && (state.owned || states.estate().has(Capability.STATED_ENDS));
    }

    private static boolean isWorthIt(Attempt attempt, Forecast forecast) {
        return forecast.at() <= attempt.waitsUntil && forecast.cost() <= Holds.allowanceOf(attempt);
    }
}
