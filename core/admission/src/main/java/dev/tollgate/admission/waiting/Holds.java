package dev.tollgate.admission.waiting;

import dev.tollgate.admission.Message.Bid;
import dev.tollgate.admission.Message.Loss;
import dev.tollgate.admission.attempts.Attempt;
import dev.tollgate.admission.state.LeaderContext;
import dev.tollgate.admission.state.ResourceState;
import dev.tollgate.admission.state.ResourceStates;
import dev.tollgate.admission.state.Timeline;
import dev.tollgate.admission.waiting.Forecasts.Forecast;
import dev.tollgate.admission.waiting.Statements.Statement;
import dev.tollgate.ledger.Claims;
import dev.tollgate.model.Decision;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Room that is kept free for a large waiting query, so that a stream of small ones cannot starve it.
 *
 * <pre>
 * each cell -- its best waiter's bid, and its queries' ends --> the owner, which chooses one bid
 * each cell &lt;-- that bid, less what the other cells will free by its start -- the owner
 * </pre>
 *
 * Every cell then plans other queries around the part of the bid that no end will provide. That is all that a hold does.
 * Loans and the ledger know nothing of it, so a lost or late message can only cost time.
 */
final class Holds {
    record OwnBid(Attempt bidder, long amount, long start) {}

<<<<<<< HEAD
        long start;

        /** At its last review. */
        boolean isShort;
        /** Those on which it was judged by the borrowers' own word, and so may ask them for room. */
        Claims soughtOfBorrowers = Claims.NONE;
        /** What those that go before it in the line may still take. */
||||||| constructed merge base
        long start;
        /** What those that go before it in the line may still take. */
=======
    private static final class Hold {
        Bid bid;
        long judgedAt;
        /** What this cell's queries that rank before the holder may still take. */
>>>>>>> 55539368
        double passingCores;
        /** The value that this cell has rejected for want of the held room. */
        double turnedAway;
        /** In the holder's cell: how much of all cells' loss has come out of its allowance. */
        double charged;

        Hold(Bid bid, long now) {
            this.bid = bid;
            judgedAt = now;
            passingCores = bid.cores();
        }

        boolean isFor(int cell, long ticket) {
            return bid.cell() == cell && bid.ticket() == ticket;
        }
    }

    private final ResourceStates states;
    private final Timeline time;
<<<<<<< HEAD
    private final RunningQueries running;
    private final FairOrder order;
    private final Map<Integer, Hold> byResource = new HashMap<>();
    private final Map<Attempt, Hold> byHolder = new LinkedHashMap<>();
    /** By owned resource, until when a query waits whose hold depends on the borrowers' queries. */
    private final Map<Integer, Long> askedUntil = new HashMap<>();
||||||| constructed merge base
    private final RunningQueries running;
    private final FairOrder order;
    private final Map<Integer, Hold> byResource = new HashMap<>();
    private final Map<Attempt, Hold> byHolder = new LinkedHashMap<>();
=======
    private final Statements statements;
    private final Forecasts forecasts;
    private final TenantTurns turns;
    private final OwedRoom owed;
    private final Map<Integer, OwnBid> ownBids = new TreeMap<>();
    private final Map<Integer, Hold> holds = new TreeMap<>();
>>>>>>> 55539368

    Holds(LeaderContext context, Statements statements, Forecasts forecasts, TenantTurns turns, OwedRoom owed) {
        this.owed = owed;
        states = context.states();
        time = context.time();
        this.statements = statements;
        this.forecasts = forecasts;
        this.turns = turns;
    }

<<<<<<< HEAD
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
||||||| constructed merge base
    /** Makes, renews or ends the hold of a query that was refused. It must fit in time, afford that, and be worth it. */
    void consider(Attempt attempt, List<Decision.Blocker> blockers, Function<Room, Claims> plan) {
        Hold old = byHolder.get(attempt);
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
            take(old != null ? old : new Hold(attempt), needs, start);
        }
=======
    void setOwnBid(ResourceState state, @Nullable OwnBid bid) {
        ownBids.compute(state.index, (resource, old) -> bid);
        review(state);
>>>>>>> 55539368
    }

    @Nullable
    Attempt bidderFor(ResourceState state) {
        OwnBid own = ownBids.isEmpty() ? null : ownBids.get(state.index);
        return own == null ? null : own.bidder;
    }

<<<<<<< HEAD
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
||||||| constructed merge base
    void giveBack(Attempt attempt) {
        Hold hold = byHolder.isEmpty() ? null : byHolder.remove(attempt);
        if (hold != null) {
            for (int resource : hold.needs.resources()) {
                byResource.remove(resource);
                ResourceState state = states.get(resource);
                state.setHeld(0);
                if (!state.owned) {
                    state.setAwaited(null, states.cell());
                }
            }
=======
    /** Once its query is booked, it bids only for what loans have yet to bring. */
    @Nullable
    Bid ownBid(ResourceState state) {
        OwnBid own = ownBids.get(state.index);
        if (own == null) {
            return null;
>>>>>>> 55539368
        }
        Attempt bidder = own.bidder;
        long amount = bidder.booking == null ? own.amount : Math.min(own.amount, state.lacking() - state.spare());
        return amount <= 0
                ? null
                : new Bid(
                        states.cell(),
                        bidder.arrivedAt,
                        bidder.query.tenant(),
                        bidder.value,
                        turns.rankOf(bidder).load(),
                        bidder.cores,
                        allowanceOf(bidder),
                        amount,
                        bidder.booking == null ? own.start : bidder.arrivedAt,
                        bidder.waitsUntil);
    }

<<<<<<< HEAD
    /** Follows a change of the resource. Returns the holder if it has just come to have all that it needs. */
||||||| constructed merge base
    /** Follows a change of the resource. Returns the holder if it now has all that it needs. */
=======
    /** The bid for which the resource is held. */
>>>>>>> 55539368
    @Nullable
<<<<<<< HEAD
    Attempt review(ResourceState state) {
        Hold hold = byResource.get(state.index);
        if (hold == null) {
            seek(state, null, 0);
            return null;
||||||| constructed merge base
    Attempt review(ResourceState state) {
        Hold hold = byResource.get(state.index);
        if (hold == null) {
            return null;
=======
    Bid chosen(ResourceState state) {
        Hold hold = holds.get(state.index);
        return hold == null ? null : hold.bid;
    }

    /** Follows a change of the resource, or of what is said about it. */
    void review(ResourceState state) {
        Hold hold = holds.isEmpty() ? null : holds.get(state.index);
        Attempt bidder = bidderFor(state);
        if (hold == null && bidder == null && !statements.hasBid(state)) {
            return;
>>>>>>> 55539368
        }
<<<<<<< HEAD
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
||||||| constructed merge base
        long wanted = hold.needs.amountOf(state.index) - running.releasedBy(state, hold.start);
        boolean declined = hold.leftToOwners.amountOf(state.index) > 0 && !state.ownerHolds();
        long held = declined ? 0 : Math.max(0, Math.min(wanted, unreserved(state)));
        if (!state.owned) {
            state.setAwaited(wishOf(hold.holder, state, Math.max(0, wanted - held)), states.cell());
=======
        Stream<Bid> stated =
                statements.about(state).stream().map(Statement::bid).filter(Objects::nonNull);
        Bid bid = state.owned
                ? choose(
                        state,
                        Stream.concat(stated, Stream.ofNullable(ownBid(state))).toList(),
                        hold)
                : stated.findAny().orElse(null);
        long wanted = 0;
        if (bid == null) {
            holds.remove(state.index);
        } else {
            hold = hold != null && hold.isFor(bid.cell(), bid.ticket()) ? hold : new Hold(bid, time.now());
            hold.bid = bid;
            holds.put(state.index, hold);
            if (bidder != null && isFor(hold, bidder)) {
                charge(bidder, hold, state);
            }
            wanted = isOver(hold, state) ? 0 : bid.amount() - releasedBy(state, bid.start());
>>>>>>> 55539368
        }
<<<<<<< HEAD
        seek(state, hold.holder, hold.soughtOfBorrowers.amountOf(state.index) > 0 ? wanted - held : 0);
||||||| constructed merge base
=======
        long held = Math.max(0, Math.min(wanted, state.unreserved()));
>>>>>>> 55539368
        if (held != state.held()) {
            state.setHeld(held);
        }
<<<<<<< HEAD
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
||||||| constructed merge base
        Claims lacking = hold.needs.map((resource, amount) -> amount - unreserved(states.get(resource)));
        return lacking.size() == 0 ? hold.holder : null;
=======
>>>>>>> 55539368
    }

    /** Queries overrun, and waits end, without any change of the resource. */
    void sweep() {
        holds.keySet().forEach(resource -> states.get(resource).touch());
        ownBids.keySet().forEach(resource -> states.get(resource).touch());
    }

    /** The owner's decision: the first bid in rank that is worth its hold, unless it would take that from one as valuable. */
    private @Nullable Bid choose(ResourceState state, List<Bid> bids, @Nullable Hold hold) {
        Bid kept = bids.stream()
                .filter(bid -> hold != null && hold.isFor(bid.cell(), bid.ticket()) && isStillWorthIt(hold, bid, state))
                .findAny()
                .orElse(null);
        return bids.stream()
                .filter(bid -> (kept == null || Rank.of(bid).displaces(Rank.of(kept))) && isWorthIt(bid, state))
                .min(Comparator.comparing(Rank::of))
                .orElse(kept);
    }

<<<<<<< HEAD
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
||||||| constructed merge base
    /** Makes, renews or ends the hold of one resource for another cell's query, by the rules for this cell's own. */
    void considerFor(Attempt standIn, ResourceState state, long amount) {
        Hold old = byHolder.get(standIn);
        giveBack(standIn);
        Forecast forecast = running.forecast(state, amount - unreserved(state), standIn);
        if (isOpenTo(standIn, state) && isWorthIt(standIn, forecast)) {
            take(old != null ? old : new Hold(standIn), Claims.of(state.index, amount), forecast.at());
=======
    private boolean isStillWorthIt(Hold hold, Bid bid, ResourceState state) {
        if (time.now() - hold.judgedAt < WaitingRules.TICK || !forecasts.isStated(state)) {
            return true;
>>>>>>> 55539368
        }
<<<<<<< HEAD
        return Double.POSITIVE_INFINITY;
||||||| constructed merge base
=======
        hold.judgedAt = time.now();
        return isWorthIt(bid, state);
    }

    private boolean isWorthIt(Bid bid, ResourceState state) {
        Forecast forecast = forecasts.untilFree(state, bid.amount());
        return forecast.at() <= Math.max(time.now(), bid.startBy()) && forecast.cost() <= bid.allowance();
    }

    /** The owner has already taken the other cells' ends off what it tells a borrower. */
    private long releasedBy(ResourceState state, long start) {
        return forecasts.releasedBut(state.resource().owner(), state, start);
    }

    /** The holder's own cell knows first that it has been booked, or has left. */
    private boolean isOver(Hold hold, ResourceState state) {
        Attempt bidder = bidderFor(state);
        return hold.bid.cell() == states.cell() && (bidder == null || !isFor(hold, bidder) || bidder.booking != null);
    }

    private void charge(Attempt holder, Hold hold, ResourceState state) {
        double lost = Math.max(hold.charged, statedLoss(hold, state) + (state.owned ? hold.turnedAway : 0));
        holder.holdingCost += lost - hold.charged;
        hold.charged = lost;
    }

    /** What the hold has turned away in this cell, and at its owner in all cells. */
    @Nullable
    Loss loss(ResourceState state) {
        Hold hold = holds.get(state.index);
        return hold == null
                ? null
                : new Loss(hold.bid.ticket(), hold.turnedAway + (state.owned ? statedLoss(hold, state) : 0));
>>>>>>> 55539368
    }

    private double statedLoss(Hold hold, ResourceState state) {
        double value = 0;
        for (Statement statement : statements.about(state)) {
            Loss loss = statement.said().loss();
            value += loss != null && loss.ticket() == hold.bid.ticket() ? loss.value() : 0;
        }
        return value;
    }

    /** Whether the query may bid for the resource, beside this cell's present bid and the owner's choice. */
    boolean isOpenTo(Attempt attempt, ResourceState state) {
        Attempt bidder = bidderFor(state);
        Hold hold = holds.get(state.index);
        Rank rank = Rank.of(attempt);
        return (bidder == null
                        || bidder == attempt
                        || rank.displaces(Rank.of(bidder))
                        || (bidder.booking != null && ownBid(state) == null))
                && (hold == null || hold.bid.cell() == states.cell() || rank.displaces(Rank.of(hold.bid)));
    }

    /** The held room that the query may be planned on. */
    Claims lentTo(Attempt attempt) {
        if (holds.isEmpty()) {
            return Claims.NONE;
        }
        int[] resources = holds.keySet().stream().mapToInt(Integer::intValue).toArray();
        return new Claims(resources, new long[resources.length])
                .map((resource, none) -> lends(states.get(resource), attempt)
                        ? states.get(resource).held()
                        : 0);
    }

    long freeFor(Attempt attempt, ResourceState state) {
<<<<<<< HEAD
        Hold hold = state.held() == 0 ? null : byResource.get(state.index);
        long here = hold != null && lends(hold, attempt)
                ? unreserved(state)
                : state.free() + OwnersHolds.lentTo(attempt, state);
        return here + HeldElsewhere.lentTo(attempt, state);
||||||| constructed merge base
        Hold hold = state.held() == 0 ? null : byResource.get(state.index);
        return hold != null && lends(hold, attempt) ? unreserved(state) : state.free();
=======
        return lends(state, attempt) ? state.unreserved() : state.free() - owed.keptFrom(attempt, state);
    }

    long heldFor(Attempt attempt, ResourceState state) {
        Hold hold = holds.get(state.index);
        return hold != null && isFor(hold, attempt) ? state.held() : 0;
>>>>>>> 55539368
    }

    /** Call it before the claims count against the room. */
    void booked(Attempt attempt, Claims claims) {
        for (int claim = 0; claim < claims.size() && !holds.isEmpty(); claim++) {
            Hold hold = holds.get(claims.resources()[claim]);
            if (hold != null && claims.amounts()[claim] > states.free(claims.resources()[claim])) {
                hold.passingCores -= attempt.cores;
            }
        }
    }

    /** A rejection for want of held room comes out of the holder's allowance. */
    void rejected(Attempt attempt, List<Decision.Blocker> blockers) {
        for (int i = 0; i < blockers.size() && !holds.isEmpty(); i++) {
            ResourceState blocked = states.named(blockers.get(i).resource());
            ResourceState state = states.poolsOf(blocked).stream().findFirst().orElse(blocked);
            Hold hold = holds.get(state.index);
            long missing = blockers.get(i).needed() - blockers.get(i).free();
            if (hold != null && state.held() > Math.max(0, missing - 1) && !lends(state, attempt)) {
                hold.turnedAway += attempt.value;
                review(state);
                return;
            }
        }
    }

<<<<<<< HEAD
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
||||||| constructed merge base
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

    private void take(Hold hold, Claims needs, long start) {
        hold.needs = needs;
        hold.leftToOwners = needs.map((resource, amount) -> isLeftToOwner(states.get(resource)) ? amount : 0);
        hold.start = start;
        byHolder.put(hold.holder, hold);
        for (int resource : needs.resources()) {
            Hold lesser = byResource.get(resource);
            if (lesser != null) {
                giveBack(lesser.holder);
            }
            byResource.put(resource, hold);
            review(states.get(resource));
=======
    private boolean lends(ResourceState state, Attempt attempt) {
        Hold hold = state.held() == 0 ? null : holds.get(state.index);
        if (hold == null) {
            return false;
>>>>>>> 55539368
        }
<<<<<<< HEAD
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
||||||| constructed merge base
    }

    /** It spares most queries the plans. Where the next release is enough by itself, the order of the line settles it. */
    private boolean couldHelp(Attempt attempt, Decision.Blocker blocker) {
        ResourceState state = states.named(blocker.resource());
        long missing = blocker.needed() - blocker.free();
        return missing > 1
                && isOpenTo(attempt, state)
                && blocker.needed() > running.nextRelease(state)
                && isWorthIt(attempt, forecast(state, missing - state.held(), attempt));
    }

    private Forecast forecast(ResourceState state, long lacking, Attempt attempt) {
        return running.forecast(state, isLeftToOwner(state) ? 0 : lacking, attempt);
    }

    private boolean isLeftToOwner(ResourceState state) {
        return !state.owned && running.nextRelease(state) == 0;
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
        if (attempt == holder || attempt.value > allowanceOf(holder)) {
=======
        if (isFor(hold, attempt) || attempt.value > hold.bid.allowance()) {
>>>>>>> 55539368
            return true;
        }
        // A hold is no way to jump the line, but those of no higher value cannot pass it for ever.
<<<<<<< HEAD
        return attempt.hasPlaceInLine()
                && attempt.query.cores() <= hold.passingCores
                && order.goesBefore(attempt, holder);
    }

    static boolean outranks(Attempt attempt, double holdersValue, double allowance) {
        return attempt.value > allowance || (attempt.hasPlaceInLine() && attempt.value > holdersValue);
    }

    private Claims heldBy(Hold hold) {
        return hold.needs.map((resource, needed) -> states.get(resource).held());
||||||| constructed merge base
        return attempt.mayWait()
                && (attempt.value > holder.value
                        || (attempt.query.cores() <= hold.passingCores && order.goesBefore(attempt, holder)));
    }

    private Claims heldBy(Hold hold) {
        return hold.needs.map((resource, needed) -> states.get(resource).held());
=======
        Rank holder = Rank.of(hold.bid);
        return attempt.mayWait()
                && (Rank.of(attempt).displaces(holder)
                        || (attempt.cores <= hold.passingCores
                                && turns.goesBefore(attempt, hold.bid.tenant(), holder.withLoad(hold.bid.load()))));
>>>>>>> 55539368
    }

    private boolean isFor(Hold hold, Attempt attempt) {
        return hold.isFor(states.cell(), attempt.arrivedAt);
    }

    static double allowanceOf(Attempt attempt) {
        return WaitingRules.ALLOWANCE * attempt.value - attempt.holdingCost;
    }
}
