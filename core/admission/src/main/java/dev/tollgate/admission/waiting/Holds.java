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
    record OwnBid(Attempt bidder, long amount, long countsFrom, long start) {}

    private static final class Hold {
        Bid bid;
        long judgedAt;
        /** At the owner: the lowest cost that it has forecast for the hold. */
        double agreedCost = Double.POSITIVE_INFINITY;
        /** What this cell's queries that rank before the holder may still take. */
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
    private final Statements statements;
    private final Forecasts forecasts;
    private final TenantTurns turns;
    private final OwedRoom owed;
    private final Map<Integer, OwnBid> ownBids = new TreeMap<>();
    private final Map<Integer, Hold> holds = new TreeMap<>();

    Holds(LeaderContext context, Statements statements, Forecasts forecasts, TenantTurns turns, OwedRoom owed) {
        this.owed = owed;
        states = context.states();
        time = context.time();
        this.statements = statements;
        this.forecasts = forecasts;
        this.turns = turns;
    }

    void setOwnBid(ResourceState state, @Nullable OwnBid bid) {
        ownBids.compute(state.index, (resource, old) -> bid);
        review(state);
    }

    @Nullable
    Attempt bidderFor(ResourceState state) {
        OwnBid own = ownBids.isEmpty() ? null : ownBids.get(state.index);
        return own == null ? null : own.bidder;
    }

    /** Once its query is booked, it bids only for what loans have yet to bring, and counts on no end. */
    @Nullable
    Bid ownBid(ResourceState state) {
        OwnBid own = ownBids.get(state.index);
        if (own == null) {
            return null;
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
                        bidder.booking == null ? own.countsFrom : bidder.waitsUntil,
                        bidder.booking == null ? own.start : bidder.arrivedAt,
                        bidder.waitsUntil);
    }

    /** The bid for which the resource is held. */
    @Nullable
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
        }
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
            hold = hold != null && hold.isFor(bid.cell(), bid.ticket()) ? hold : newHold(bid, state);
            hold.bid = bid;
            holds.put(state.index, hold);
            if (bidder != null && isFor(hold, bidder)) {
                charge(bidder, hold, state);
            }
            wanted = isOver(hold, state) ? 0 : bid.amount() - countedOn(state, bid);
        }
        long held = Math.max(0, Math.min(wanted, state.unreserved()));
        if (held != state.held()) {
            state.setHeld(held);
        }
    }

    private Hold newHold(Bid bid, ResourceState state) {
        Hold hold = new Hold(bid, time.now());
        if (state.owned) {
            hold.agreedCost = forecasts.untilFree(state, bid.amount()).cost();
        }
        return hold;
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
                .filter(bid -> (kept == null || Rank.of(bid).displaces(Rank.of(kept)))
                        && isWorthIt(bid, forecasts.untilFree(state, bid.amount())))
                .min(Comparator.comparing(Rank::of))
                .orElse(kept);
    }

    private boolean isStillWorthIt(Hold hold, Bid bid, ResourceState state) {
        if (time.now() - hold.judgedAt < WaitingRules.TICK || !forecasts.isStated(state)) {
            return true;
        }
        hold.judgedAt = time.now();
        Forecast forecast = forecasts.untilFree(state, bid.amount()).costingAtMost(hold.agreedCost);
        hold.agreedCost = forecast.cost();
        return isWorthIt(bid, forecast);
    }

    private boolean isWorthIt(Bid bid, Forecast forecast) {
        return forecast.at() <= Math.max(time.now(), bid.startBy()) && forecast.cost() <= bid.allowance();
    }

    /** The owner has already taken the other cells' ends off what it tells a borrower. */
    private long countedOn(ResourceState state, Bid bid) {
        return forecasts.releasedBut(state.resource().owner(), state, bid);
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
        return lends(state, attempt) ? state.unreserved() : state.free() - owed.keptFrom(attempt, state);
    }

    long heldFor(Attempt attempt, ResourceState state) {
        Hold hold = holds.get(state.index);
        return hold != null && isFor(hold, attempt) ? state.held() : 0;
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

    private boolean lends(ResourceState state, Attempt attempt) {
        Hold hold = state.held() == 0 ? null : holds.get(state.index);
        if (hold == null) {
            return false;
        }
        if (isFor(hold, attempt) || attempt.value > hold.bid.allowance()) {
            return true;
        }
        // A hold is no way to jump the line, but those of no higher value cannot pass it for ever.
        Rank holder = Rank.of(hold.bid);
        return attempt.hasPlaceInLine()
                && (Rank.of(attempt).displaces(holder)
                        || (attempt.cores <= hold.passingCores
                                && turns.goesBefore(attempt, hold.bid.tenant(), holder.withLoad(hold.bid.load()))));
    }

    private boolean isFor(Hold hold, Attempt attempt) {
        return hold.isFor(states.cell(), attempt.arrivedAt);
    }

    static double allowanceOf(Attempt attempt) {
        return WaitingRules.ALLOWANCE * attempt.value - attempt.holdingCost;
    }
}
