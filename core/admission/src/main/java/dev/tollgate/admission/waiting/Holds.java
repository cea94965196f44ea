package dev.tollgate.admission.waiting;

import dev.tollgate.admission.Message;
import dev.tollgate.admission.attempts.Attempt;
import dev.tollgate.admission.state.ResourceState;
import dev.tollgate.admission.state.ResourceStates;
import dev.tollgate.admission.state.Room;
import dev.tollgate.admission.state.Timeline;
import dev.tollgate.admission.waiting.RunningQueries.Forecast;
import dev.tollgate.ledger.Claims;
import dev.tollgate.model.Decision;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Room that is held for a large waiting query, so that a stream of small ones cannot starve it. It is given a start, by the
 * planned ends of the running queries, and free room is held only as far as those ends will not provide. A resource is
 * held for one query, and each of its plans judges the hold again. Another cell's resource is held by its owner too, which
 * would otherwise give what falls free to its own line first.
 */
final class Holds {
    private static final class Hold {
        final Attempt holder;
        /** Of what it will take, the resources that it has lacked. */
        Claims needs = Claims.NONE;

        /** Those on which only their owners know what runs. They are held here while they are held there. */
        Claims leftToOwners = Claims.NONE;

        long start;

        /** At its last review. */
        boolean isShort;
        /** Those on which it was judged by the borrowers' own word, and so may ask them for room. */
        Claims soughtOfBorrowers = Claims.NONE;
        /** What those that go before it in the line may still take. */
        double passingCores;

        Hold(Attempt holder) {
            this.holder = holder;
            passingCores = holder.query.cores();
        }
    }

    private final ResourceStates states;
    private final Timeline time;
    private final RunningQueries running;
    private final FairOrder order;
    private final Map<Integer, Hold> byResource = new HashMap<>();
    private final Map<Attempt, Hold> byHolder = new LinkedHashMap<>();
    /** By owned resource, until when a query waits whose hold depends on the borrowers' queries. */
    private final Map<Integer, Long> askedUntil = new HashMap<>();

    Holds(ResourceStates states, Timeline time, RunningQueries running, FairOrder order) {
        this.states = states;
        this.time = time;
        this.running = running;
        this.order = order;
    }

    /** Makes, renews or ends the hold of a query that was refused. It must fit in time, afford that, and be worth it. */
    void consider(Attempt attempt, List<Decision.Blocker> blockers, Function<Room, Claims> plan) {
        Hold old = byHolder.get(attempt);
        blockers.forEach(blocker -> askTheBorrowers(states.named(blocker.resource()), attempt));
        if (old == null && blockers.stream().noneMatch(blocker -> couldHelp(attempt, blocker))) {
            return;
        }
        giveBack(attempt);
        Claims claims = plan.apply(states.without(running.allReleasedBy(attempt.waitsUntil)));
        Claims lacking = claims.map((resource, amount) -> amount - states.free(resource));
        Claims needs = claims.map((resource, amount) -> canBeHeld(states.get(resource))
                        && (lacking.amountOf(resource) > 0 || (old != null && old.needs.amountOf(resource) > 0))
                ? amount
                : 0);
        long start = time.now();
        double cost = 0;
        boolean lacksAny = false;
        for (int resource : needs.resources()) {
            ResourceState state = states.get(resource);
            if (!isOpenTo(attempt, state)) {
                return;
            }
            long missing = lacking.amountOf(resource) - state.held();
            Forecast forecast = forecast(state, missing, attempt);
            start = Math.max(start, forecast.at());
            cost += forecast.cost();
            lacksAny |= missing > 0;
        }
        // The second plan is at the prices that the query will meet, when all but its own room may be taken.
        if (lacksAny
                && isWorthIt(attempt, new Forecast(start, cost))
                && plan.apply(states.without(withTheirSites(lacking, claims))).size() > 0) {
            Claims leftToOwners = needs.map((resource, amount) -> isLeftToOwner(
                            states.get(resource),
                            lacking.amountOf(resource) - states.get(resource).held(),
                            attempt)
                    ? amount
                    : 0);
            take(old != null ? old : new Hold(attempt), needs, leftToOwners, start);
        }
    }

    /** What falls free of a pool does so of its site too. */
    private Claims withTheirSites(Claims lacking, Claims claims) {
        return claims.map((resource, amount) -> Math.max(
                lacking.amountOf(resource),
                states.poolsOf(states.get(resource)).stream()
                        .mapToLong(pool -> lacking.amountOf(pool.index))
                        .sum()));
    }

    void giveBack(Attempt attempt) {
        Hold hold = byHolder.isEmpty() ? null : byHolder.remove(attempt);
        if (hold != null) {
            for (int resource : hold.needs.resources()) {
                byResource.remove(resource);
                ResourceState state = states.get(resource);
                state.setHeld(0);
                state.setOwnHold(Message.Hold.NONE);
                if (!state.owned) {
                    state.setAwaited(null, states.cell());
                }
            }
        }
    }

    /** Follows a change of the resource. Returns the holder if it has just come to have all that it needs. */
    @Nullable
    Attempt review(ResourceState state) {
        Hold hold = byResource.get(state.index);
        if (hold == null) {
            seek(state, null, 0);
            return null;
        }
        long wanted = hold.needs.amountOf(state.index) - running.releasedBy(state, hold.start);
        Message.Sought other = state.owned ? null : state.sought();
        boolean declined = (hold.leftToOwners.amountOf(state.index) > 0 && !state.ownerHolds())
                || (other != null && other.amount() > 0);
        long held = declined
                ? 0
                : Math.max(
                        0,
                        Math.min(wanted, unreserved(state) - state.othersHold().passing()));
        state.setOwnHold(new Message.Hold(true, 0, hold.holder.value, allowanceOf(hold.holder), 0));
        if (!state.owned) {
            state.setAwaited(wishOf(hold.holder, state, Math.max(0, wanted - held)), states.cell());
        }
        seek(state, hold.holder, hold.soughtOfBorrowers.amountOf(state.index) > 0 ? wanted - held : 0);
        if (held != state.held()) {
            state.setHeld(held);
        }
        Claims lacking = hold.needs.map((resource, amount) ->
                amount - unreserved(states.get(resource)) + states.get(resource).yielded());
        boolean wasShort = hold.isShort;
        hold.isShort = lacking.size() > 0;
        return wasShort && !hold.isShort ? hold.holder : null;
    }

    private void askTheBorrowers(ResourceState state, Attempt waiter) {
        if (state.owned && state.usedByOthers() > 0) {
            askedUntil.merge(
                    state.index, Math.min(waiter.waitsUntil, time.now() + WaitingRules.LONGEST_ASKING), Math::max);
            if (state.sought() == null) {
                seek(state, null, 0);
            }
            states.poolsOpenTo(states.estate().rulesOf(waiter.query.tenant()), state)
                    .forEach(pool -> askTheBorrowers(pool, waiter));
        }
    }

    /** Says what the borrowers of an owned resource are to be told. */
    private void seek(ResourceState state, @Nullable Attempt holder, long lacking) {
        Long until = askedUntil.isEmpty() ? null : askedUntil.get(state.index);
        if (until == null) {
            return;
        }
        if (holder != null) {
            state.setSought(new Message.Sought(state.line, Math.max(0, lacking), holder.value, allowanceOf(holder)));
        } else if (time.now() <= until) {
            state.setSought(new Message.Sought(state.line, 0, 0, 0));
        } else {
            askedUntil.remove(state.index);
            state.setSought(null);
        }
    }

    private Message.Awaited wishOf(Attempt holder, ResourceState state, long amount) {
        double waitS = (double) Math.max(0, holder.waitsUntil - time.now()) / Timeline.SECOND;
        return new Message.Awaited(
                state.line, amount, holder.query.tenant(), holder.value, holder.query.cores(), holder.expectedS, waitS);
    }

    /** Makes, renews or ends the hold of one resource for another cell's query, by the rules for this cell's own. A
     * query that has passed the hold must not end it, so the cost counts for no more than when it was agreed to.
     * Returns that cost, or infinity if there is no hold. */
    double considerFor(Attempt standIn, ResourceState state, long amount, double agreedCost) {
        Hold old = byHolder.get(standIn);
        giveBack(standIn);
        askTheBorrowers(state, standIn);
        Forecast forecast = running.forecast(state, amount - unreserved(state), standIn);
        double cost = Math.min(forecast.cost(), agreedCost);
        if (isOpenTo(standIn, state) && isWorthIt(standIn, new Forecast(forecast.at(), cost))) {
            take(old != null ? old : new Hold(standIn), Claims.of(state.index, amount), Claims.NONE, forecast.at());
            return cost;
        }
        return Double.POSITIVE_INFINITY;
    }

    /** Returns whether there is such a hold. */
    boolean resize(Attempt standIn, ResourceState state, long amount) {
        Hold hold = byHolder.get(standIn);
        if (hold != null) {
            hold.needs = Claims.of(state.index, amount);
        }
        return hold != null;
    }

    /** The held room that the query may be planned on. */
    Claims lentTo(Attempt attempt) {
        Claims lent = Claims.NONE;
        if (!byHolder.isEmpty()) {
            for (Hold hold : byHolder.values()) {
                lent = lends(hold, attempt) ? lent.plus(heldBy(hold)) : lent;
            }
        }
        return lent;
    }

    long freeFor(Attempt attempt, ResourceState state) {
        Hold hold = state.held() == 0 ? null : byResource.get(state.index);
        long here = hold != null && lends(hold, attempt)
                ? unreserved(state)
                : state.free() + OwnersHolds.lentTo(attempt, state);
        return here + HeldElsewhere.lentTo(attempt, state);
    }

    /** Call it before the claims count against the room. */
    void booked(Attempt attempt, Claims claims) {
        for (int claim = 0; claim < claims.size() && !byResource.isEmpty(); claim++) {
            Hold hold = byResource.get(claims.resources()[claim]);
            if (hold != null && claims.amounts()[claim] > states.free(claims.resources()[claim])) {
                hold.passingCores -= attempt.query.cores();
                return;
            }
        }
    }

    /** A rejection for want of held room comes out of the holder's allowance.  */
    void rejected(Attempt attempt, List<Decision.Blocker> blockers) {
        for (int i = 0; i < blockers.size() && !byResource.isEmpty(); i++) {
            ResourceState blocked = states.named(blockers.get(i).resource());
            ResourceState state = states.poolsOf(blocked).stream().findFirst().orElse(blocked);
            Hold hold = byResource.get(state.index);
            long missing = blockers.get(i).needed() - blockers.get(i).free();
            if (hold != null && state.held() > Math.max(0, missing - 1) && !lends(hold, attempt)) {
                hold.holder.holdingCost += attempt.value;
                return;
            }
        }
    }

    /** By the resource's name. */
    Map<String, Long> heldFor(Attempt attempt) {
        Map<String, Long> held = new TreeMap<>();
        Hold hold = byHolder.get(attempt);
        for (int resource : (hold == null ? Claims.NONE : hold.needs).resources()) {
            held.put(
                    states.get(resource).resource().name(), states.get(resource).held());
        }
        return held;
    }

    private void take(Hold hold, Claims needs, Claims leftToOwners, long start) {
        hold.needs = needs;
        hold.leftToOwners = leftToOwners;
        hold.soughtOfBorrowers =
                needs.map((resource, amount) -> RunningQueries.knowsTheBorrowers(states.get(resource)) ? amount : 0);
        hold.start = start;
        byHolder.put(hold.holder, hold);
        for (int resource : needs.resources()) {
            Hold lesser = byResource.get(resource);
            if (lesser != null) {
                giveBack(lesser.holder);
            }
            byResource.put(resource, hold);
            review(states.get(resource));
        }
    }

    /** It spares most queries the plans. Where the next release is enough by itself, the order of the line settles it. */
    private boolean couldHelp(Attempt attempt, Decision.Blocker blocker) {
        ResourceState state = states.named(blocker.resource());
        long missing = blocker.needed() - blocker.free();
        return missing > 1
                && isOpenTo(attempt, state)
                && blocker.needed() > running.nextRelease(state, attempt.waitsUntil)
                && isWorthIt(attempt, forecast(state, missing - state.held(), attempt));
    }

    private Forecast forecast(ResourceState state, long lacking, Attempt attempt) {
        return running.forecast(state, isLeftToOwner(state, lacking, attempt) ? 0 : lacking, attempt);
    }

    /** That this cell's own queries end too late says nothing of the others'. */
    private boolean isLeftToOwner(ResourceState state, long lacking, Attempt attempt) {
        return !state.owned
                && (running.nextRelease(state, Timeline.NEVER) == 0
                        || (state.usedByOthers() > 0
                                && running.forecast(state, lacking, attempt).at() > attempt.waitsUntil));
    }

    private static boolean isWorthIt(Attempt attempt, Forecast forecast) {
        return forecast.at() <= attempt.waitsUntil && forecast.cost() <= allowanceOf(attempt);
    }

    /** A site with guarantees is held through its pools, which leaves other tenants' guarantees alone. */
    private boolean canBeHeld(ResourceState state) {
        return states.poolsOf(state).isEmpty() && !state.resource().isBudget();
    }

    private boolean isOpenTo(Attempt attempt, ResourceState state) {
        Hold hold = byResource.get(state.index);
        return hold == null || attempt.value > hold.holder.value;
    }

    private boolean lends(Hold hold, Attempt attempt) {
        Attempt holder = hold.holder;
        if (attempt == holder || outranks(attempt, holder.value, allowanceOf(holder))) {
            return true;
        }
        // A hold is no way to jump the line, but those of no higher value cannot pass it for ever.
        return attempt.hasPlaceInLine()
                && attempt.query.cores() <= hold.passingCores
                && order.goesBefore(attempt, holder);
    }

    static boolean outranks(Attempt attempt, double holdersValue, double allowance) {
        return attempt.value > allowance || (attempt.hasPlaceInLine() && attempt.value > holdersValue);
    }

    private Claims heldBy(Hold hold) {
        return hold.needs.map((resource, needed) -> states.get(resource).held());
    }

    /** What would be free if nothing were held. */
    static long unreserved(ResourceState state) {
        return Math.max(0, state.attainable() - state.need() + state.held());
    }

    private static double allowanceOf(Attempt attempt) {
        return WaitingRules.ALLOWANCE * attempt.value - attempt.holdingCost;
    }
}
