package dev.tollgate.admission.waiting;

import dev.tollgate.admission.attempts.Attempt;
import dev.tollgate.admission.state.LeaderContext;
import dev.tollgate.admission.state.ResourceState;
import dev.tollgate.admission.state.ResourceStates;
import dev.tollgate.admission.state.Room;
import dev.tollgate.admission.state.Timeline;
import dev.tollgate.admission.state.WaitingNews;
import dev.tollgate.admission.status.WaitingQuery;
import dev.tollgate.ledger.Claims;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Reasons;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Queries that wait, and who is to be planned again next. Each stands in the {@link WaitingLine} of every resource that
 * blocked it. Prices fall without any release, so each is also due after a nap. The pipeline tells it of every
 * booking and every end, since the order and the held room rest on what runs.
 */
public final class WaitingRoom {
    private record Stay(List<WaitingLine> lines, Timeline.Timeout nap, Timeline.Timeout end) {}

    private final ResourceStates states;
    private final Timeline time;
    private final RunningQueries running;
    private final TenantTurns turns;
    private final Forecasts forecasts;
    private final OwedRoom owed;
    private final Holds holds;
    private final Bids bids;
    private final Lines lines;
    private final SpareLines spareLines;
    private final LineGossip gossip;
    private final CheaperLater cheaperLater;
    private final Consumer<Attempt> onTimeUp;

    private final Map<Attempt, Stay> stays = new HashMap<>();
    private final Set<Attempt> cutOff = new LinkedHashSet<>();
    /** Those that are to be planned whatever is free. */
    private final RankedQueue due;

    private long recoveries;

    public WaitingRoom(LeaderContext context, Consumer<Attempt> onTimeUp) {
        states = context.states();
        time = context.time();
        this.onTimeUp = onTimeUp;
        running = new RunningQueries(context);
        turns = new TenantTurns(running, time, states.estate().tenants());
        Statements statements = new Statements(states);
        forecasts = new Forecasts(context, running, statements);
        owed = new OwedRoom(context, statements, running, turns.weighted());
        holds = new Holds(context, statements, forecasts, turns, owed);
        bids = new Bids(context, running, forecasts, holds);
        lines = new Lines(context, turns, holds);
        spareLines = new SpareLines(states, turns);
        gossip = new LineGossip(context, statements, forecasts, holds, owed);
        cheaperLater = new CheaperLater(context, forecasts);
        due = new RankedQueue(turns);
    }

    public WaitingNews gossip() {
        return gossip;
    }

    public void sweep() {
        running.inheritSome(turns::loadChanged);
        turns.weighted().sweep();
        owed.sweep();
        holds.sweep();
        lines.sweep();
        spareLines.sweep(due::add);
        gossip.sweep();
    }

    /** The held room that the query may be planned on. */
    public Claims lentTo(Attempt attempt) {
        return holds.lentTo(attempt);
    }

    /** The free room that is owed to other tenants by their weights, but for resources of which it is lent held room. */
    public Claims keptFrom(Attempt attempt, Claims lent) {
        Claims kept = owed.keptFrom(attempt);
        return lent.size() == 0 ? kept : kept.map((resource, amount) -> lent.amountOf(resource) > 0 ? 0 : amount);
    }

    /** Whether {@link #keptFrom} names any of those resources. */
    public boolean keepsAnyOf(Claims claims, Attempt attempt, Claims lent) {
        for (int resource : claims.resources()) {
            if (owed.keptFrom(attempt, states.get(resource)) > 0 && lent.amountOf(resource) == 0) {
                return true;
            }
        }
        return false;
    }

    /**
     * Asks for room to be held for a refused query, if that helps.
     *
     * @param plan what the query would take of the room as it then stands, or nothing if it would be refused
     */
    public void holdRoom(Attempt attempt, Decision.Rejection refusal, Function<Room, Claims> plan) {
        bids.consider(attempt, refusal.blockedBy(), plan);
    }

    /** What the query should wait for until then, or null if it should take this placement. It never becomes a decision. */
    public Decision.@Nullable Rejection cheaperBy(long until, Attempt attempt, Placement placement) {
        Decision.Rejection cheaper = cheaperLater.worthWaitingFor(attempt, placement, until);
        if (cheaper != null) {
            bids.withdraw(attempt);
        }
        return cheaper;
    }

    public void add(Attempt attempt, Decision.Rejection refusal, long until) {
        if (attempt.waits++ == 0) {
            turns.join(attempt);
        }
        owed.waits(attempt, refusal);
        if (refusal.reason().equals(Reasons.UNREACHABLE)) {
            cutOff.add(attempt);
        }
        if (awaitsOnlyAnEcho(attempt, refusal)) {
            // A dead site can put thousands here each second, and no offer or nap would help them.
            lines.left(attempt);
            stays.put(
                    attempt,
                    new Stay(List.of(), Timeline.Timeout.NONE, time.timeout(until, () -> onTimeUp.accept(attempt))));
        } else {
            spareLines.add(attempt);
            stay(attempt, lines.join(attempt, refusal), until);
        }
    }

    /** Whether it does not wait for room, and what refused it is still silent. Only {@link #somethingRecovered} helps it. */
    public boolean awaitsOnlyAnEcho(Attempt attempt, Decision.Rejection refusal) {
        return !attempt.mayWait()
                && refusal.reason().equals(Reasons.UNREACHABLE)
                && !refusal.blockedBy().isEmpty()
                && refusal.blockedBy().stream()
                        .noneMatch(blocker -> states.named(blocker.resource()).reachable());
    }

    /** Nobody asks for it, so it is offered nothing, and nothing is held for it. It is listed until its wait is over. */
    public void setAside(Attempt attempt) {
        turns.setAside(attempt);
        owed.leaves(attempt);
        lines.left(attempt);
        forecasts.stopAsking(attempt);
        bids.withdraw(attempt);
        if (time.now() < attempt.waitsUntil) {
            stay(attempt, List.of(), attempt.waitsUntil);
        }
    }

    /** Somebody asks for it, whether or not it stood aside. */
    public void asked(Attempt attempt) {
        turns.bringBack(attempt);
    }

    private void stay(Attempt attempt, List<WaitingLine> itsLines, long until) {
        long napEnd = time.now() + nap(attempt, until - time.now());
        napEnd -= Math.floorMod(napEnd, WaitingRules.TICK);
        Timeline.Timeout nap = napEnd < until ? time.timeout(napEnd, () -> due.add(attempt)) : Timeline.Timeout.NONE;
        // Only the last nap needs the second timer, and a cancelled timer stays in memory until it is due.
        Timeline.Timeout end =
                napEnd < until ? Timeline.Timeout.NONE : time.exactTimeout(until, () -> onTimeUp.accept(attempt));
        stays.put(attempt, new Stay(itsLines, nap, end));
    }

    public void remove(Attempt attempt) {
        Stay stay = stays.remove(attempt);
        if (stay != null) {
            stay.lines.forEach(line -> line.remove(attempt));
            spareLines.remove(attempt);
            stay.nap.cancel();
            stay.end.cancel();
            due.remove(attempt);
            cutOff.remove(attempt);
        }
    }

    /** Call it before the claims count against the room. */
    public void booked(Attempt attempt, Claims claims) {
        for (int resource : bids.needsOf(attempt).resources()) {
            holds.review(states.get(resource));
        }
        holds.booked(attempt, claims);
        owed.leaves(attempt);
        running.add(attempt, claims);
        if (attempt.waits > 0) {
            turns.hadTurn(attempt);
            spareLines.booked(attempt);
        }
        turns.loadChanged(attempt.query.tenant());
    }

    public void fellThrough(Attempt attempt) {
        lines.fellThrough(attempt);
    }

    /** Its booking has ended with no admission. */
    public void unbooked(String id) {
        turns.weighted().fellThrough(id);
        released(id);
    }

    public void released(String id) {
        turns.weighted().released(id);
        String tenant = running.remove(id);
        if (tenant != null) {
            turns.loadChanged(tenant);
        }
    }

    public void rejected(Attempt attempt, Decision.Rejection refusal) {
        bids.withdraw(attempt);
        holds.rejected(attempt, refusal.blockedBy());
    }

    public void finished(Attempt attempt) {
        forecasts.stopAsking(attempt);
        if (attempt.waits > 0) {
            remove(attempt);
            bids.withdraw(attempt);
            lines.left(attempt);
            owed.leaves(attempt);
            turns.leave(attempt);
        }
    }

    /** Held room grows first, and what is left is offered to the line. */
    public void review(ResourceState state) {
        holds.review(state);
        Attempt served = bids.review(state);
        if (served != null && stays.containsKey(served)) {
            due.add(served);
        }
        lines.review(state);
    }

    public void takeUpEstate() {
        turns.takeUp(states.estate().tenants());
        lines.dissolveClosed(due::add);
    }

    /** How often something has. */
    public long recoveries() {
        return recoveries;
    }

    public void somethingRecovered() {
        recoveries++;
        cutOff.forEach(due::add);
        cutOff.clear();
    }

    public boolean mayHaveNext() {
        return !due.isEmpty() || lines.hasOffers();
    }

    public int size() {
        return stays.size();
    }

    /** The first in order of those that are due, or are offered room. It stays until it is removed. */
    public @Nullable Attempt next() {
        return lines.next(due.first());
    }

    /** The oldest first. */
    public List<Attempt> attempts() {
        return stays.keySet().stream()
                .sorted(Comparator.comparingLong(attempt -> attempt.arrivedAt))
                .toList();
    }

    public List<WaitingQuery> list() {
        return attempts().stream()
                .map(attempt -> new WaitingQuery(
                        attempt.query,
                        attempt.arrivedAt,
                        (double) (time.now() - attempt.arrivedAt) / Timeline.SECOND,
                        attempt.whyItWaits(time.now()),
                        heldFor(attempt)))
                .toList();
    }

    /** A quarter of the wait so far or of what is left, since a last plan alone may find the room just gone. */
    private long nap(Attempt attempt, long left) {
        long usual = Math.min(WaitingRules.LONGEST_NAP, Math.min(time.now() - attempt.arrivedAt, 2 * left) / 4);
        long planning = Math.max(WaitingRules.LEAST_PLANNING_TIME, attempt.planningTime);
        long fair = WaitingRules.NAP_PER_PLANNING_TIME * planning * turns.crowdLike(attempt);
        return WaitingRules.TICK + Math.max(forecasts.owesAnswerTo(attempt) ? 0 : usual, fair);
    }

    /** By the resource's name. */
    private Map<String, Long> heldFor(Attempt attempt) {
        Map<String, Long> held = new TreeMap<>();
        for (int resource : bids.needsOf(attempt).resources()) {
            ResourceState state = states.get(resource);
            held.put(state.resource().name(), holds.heldFor(attempt, state));
        }
        return held;
    }
}
