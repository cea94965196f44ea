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
<<<<<<< HEAD
import dev.tollgate.model.Estate;
import dev.tollgate.model.Input;
import dev.tollgate.model.Ownership;
||||||| constructed merge base
import dev.tollgate.model.Guarantees;
import dev.tollgate.model.Input;
import dev.tollgate.model.Ownership;
=======
>>>>>>> 55539368
import dev.tollgate.model.Placement;
import dev.tollgate.model.Reasons;
<<<<<<< HEAD
import dev.tollgate.model.Resource;
||||||| constructed merge base
import dev.tollgate.model.TenantLimit;
=======
>>>>>>> 55539368
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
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
<<<<<<< HEAD
    private final BorrowersHolds borrowersHolds;
    private final OwnersHolds ownersHolds;
    private final HeldElsewhere heldElsewhere = new HeldElsewhere();
||||||| constructed merge base
    private final BorrowersHolds borrowersHolds;
=======
    private final Bids bids;
    private final Lines lines;
    private final SpareLines spareLines;
    private final LineGossip gossip;
>>>>>>> 55539368
    private final CheaperLater cheaperLater;
    private final Consumer<Attempt> onTimeUp;

    private final Map<Attempt, Stay> stays = new HashMap<>();
<<<<<<< HEAD
    private final Map<Integer, WaitingLine> lines = new HashMap<>();
    /** By site, those that would have to send their data there. Many cannot, so their vain plans must not end the others' offer. */
    private final Map<Integer, WaitingLine> linesFromAfar = new HashMap<>();

    private final Offers offers;

    /** The line that woke each query which is being planned or secured. */
    private final Map<Attempt, WaitingLine> wokenBy = new HashMap<>();

||||||| constructed merge base
    private final Map<Integer, WaitingLine> lines = new HashMap<>();
    private final Set<WaitingLine> offering = new LinkedHashSet<>();
=======
>>>>>>> 55539368
    private final Set<Attempt> cutOff = new LinkedHashSet<>();
    /** Those that are to be planned whatever is free. */
    private final RankedQueue due;

    public WaitingRoom(LeaderContext context, Consumer<Attempt> onTimeUp) {
        states = context.states();
        time = context.time();
        this.onTimeUp = onTimeUp;
        running = new RunningQueries(states, time);
        context.leases().all().forEach(running::inherit);
<<<<<<< HEAD
        order = new FairOrder(running::workWith);
        holds = new Holds(states, time, running, order);
        borrowersHolds = new BorrowersHolds(time, holds);
        ownersHolds = new OwnersHolds(states, time, running);
        cheaperLater = new CheaperLater(context, running);
        due = new RankedQueue(order);
        offers = new Offers(time);
||||||| constructed merge base
        order = new FairOrder(running);
        holds = new Holds(states, time, running, order);
        borrowersHolds = new BorrowersHolds(time, holds);
        cheaperLater = new CheaperLater(context, running);
        due = new RankedQueue(order);
=======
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
        turns.weighted().sweep();
        owed.sweep();
        holds.sweep();
        lines.sweep();
        spareLines.sweep(due::add);
        gossip.sweep();
>>>>>>> 55539368
    }

    /** The held room that the query may be planned on. */
    public Claims lentTo(Attempt attempt) {
        return holds.lentTo(attempt).max(ownersHolds.lentTo(attempt)).plus(heldElsewhere.lentTo(attempt));
    }

    /** The free room that is owed to other tenants by their weights, but for resources of which it is lent held room. */
    public Claims keptFrom(Attempt attempt, Claims lent) {
        Claims kept = owed.keptFrom(attempt);
        return lent.size() == 0 ? kept : kept.map((resource, amount) -> lent.amountOf(resource) > 0 ? 0 : amount);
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
<<<<<<< HEAD
        if (attempt == lastOffered && lastOffering != null) {
            lastOffering.offeredInVain();
        }
        WaitingLine waker = wokenBy.remove(attempt);
        if (waker != null) {
            offers.inVain(waker, 1 + attempt.failedPlans);
        }
        Map<WaitingLine, Long> missing = new LinkedHashMap<>();
        Map<ResourceState, Long> near = missingIn(attempt, refusal);
        near.forEach((state, amount) ->
                withItsPools(state, attempt).forEach(each -> missing.putIfAbsent(lineOf(each, lines), amount)));
        missingElsewhere(attempt, refusal, near.keySet())
                .forEach((state, amount) -> withItsPools(state, attempt)
                        .forEach(each -> missing.putIfAbsent(lineOf(each, linesFromAfar), amount)));
||||||| constructed merge base
        if (attempt == lastOffered && lastOffering != null) {
            lastOffering.offeredInVain();
        }
        Map<WaitingLine, Long> missing = new LinkedHashMap<>();
        missingIn(attempt, refusal)
                .forEach((state, amount) ->
                        withItsPools(state, attempt).forEach(each -> missing.putIfAbsent(lineOf(each), amount)));
=======
>>>>>>> 55539368
        if (attempt.waits++ == 0) {
            turns.join(attempt);
        }
        owed.waits(attempt, refusal);
        if (refusal.reason().equals(Reasons.UNREACHABLE)) {
            cutOff.add(attempt);
        }
        spareLines.add(attempt);
        stay(attempt, lines.join(attempt, refusal), until);
    }

    /** Nobody asks for it, so it is offered nothing, and nothing is held for it. It is listed until its wait is over. */
    public void setAside(Attempt attempt) {
<<<<<<< HEAD
        wokenBy.remove(attempt);
        order.setAside(attempt);
        holds.giveBack(attempt);
||||||| constructed merge base
        order.setAside(attempt);
        holds.giveBack(attempt);
=======
        turns.setAside(attempt);
        owed.leaves(attempt);
        lines.left(attempt);
        forecasts.stopAsking(attempt);
        bids.withdraw(attempt);
>>>>>>> 55539368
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

<<<<<<< HEAD
    /**
     * What the plan lacked of each blocker, as it saw the room: with a replaced query's, and without others' guarantees. A
     * refusal names the obstacles of one placement, so the other full copies of the inputs count too.
     */
    private Map<ResourceState, Long> missingIn(Attempt attempt, Decision.Rejection refusal) {
        Map<ResourceState, Long> missing = new LinkedHashMap<>();
        for (Decision.Blocker blocker : refusal.blockedBy()) {
            missing.put(states.named(blocker.resource()), blocker.needed() - blocker.free());
        }
        if (!refusal.reason().equals(Reasons.NO_CAPACITY) && !refusal.reason().equals(Reasons.UNREACHABLE)) {
            return missing;
        }
        for (Input input : attempt.query.inputs()) {
            for (String copy : input.sites()) {
                ResourceState site = states.named(copy);
                long lacking = (long) (1000 * input.cores()) - holds.freeFor(attempt, site);
                if (lacking > 0 && missing.size() < WaitingRules.MOST_LINES) {
                    missing.putIfAbsent(site, lacking);
                }
            }
        }
        return missing;
    }

    /** The other full sites at which a query that lacks cores may run. */
    private Map<ResourceState, Long> missingElsewhere(
            Attempt attempt, Decision.Rejection refusal, Set<ResourceState> near) {
        Map<ResourceState, Long> missing = new LinkedHashMap<>();
        if (!refusal.reason().equals(Reasons.NO_CAPACITY)
                || near.stream().noneMatch(state -> state.resource().kind() == Resource.Kind.COMPUTE)) {
            return missing;
        }
        Estate estate = states.estate();
        for (int index = 0;
                index < estate.siteCount() && near.size() + missing.size() < WaitingRules.MOST_LINES;
                index++) {
            ResourceState site = states.get(estate.compute(index));
            String name = estate.site(index).name();
            if (near.contains(site) || !allows(attempt.query.computeSites(), name)) {
                continue;
            }
            long free = holds.freeFor(attempt, site);
            attempt.query.inputs().stream()
                    .filter(input -> allows(input.allowedSites(), name))
                    .mapToLong(input -> (long) (1000 * input.cores()) - free)
                    .filter(lacking -> lacking > 0)
                    .min()
                    .ifPresent(lacking -> missing.put(site, lacking));
        }
        return missing;
    }

    private static boolean allows(@Nullable List<String> sites, String site) {
        return sites == null || sites.contains(site);
    }

    /** What is free of a site also changes with other tenants' use of their guarantees, which is nothing to this query. */
    private Stream<ResourceState> withItsPools(ResourceState state, Attempt attempt) {
        return Stream.concat(
                Stream.of(state), states.poolsOpenTo(states.estate().rulesOf(attempt.query.tenant()), state).stream());
    }

||||||| constructed merge base
    /**
     * What the plan lacked of each blocker, as it saw the room: with a replaced query's, and without others' guarantees. A
     * refusal names the obstacles of one placement, so the other full copies of the inputs count too.
     */
    private Map<ResourceState, Long> missingIn(Attempt attempt, Decision.Rejection refusal) {
        Map<ResourceState, Long> missing = new LinkedHashMap<>();
        for (Decision.Blocker blocker : refusal.blockedBy()) {
            missing.put(states.named(blocker.resource()), blocker.needed() - blocker.free());
        }
        if (!refusal.reason().equals(Reasons.NO_CAPACITY) && !refusal.reason().equals(Reasons.UNREACHABLE)) {
            return missing;
        }
        for (Input input : attempt.query.inputs()) {
            for (String copy : input.sites()) {
                ResourceState site = states.named(copy);
                long lacking = (long) (1000 * input.cores()) - holds.freeFor(attempt, site);
                if (lacking > 0 && missing.size() < WaitingRules.MOST_LINES) {
                    missing.putIfAbsent(site, lacking);
                }
            }
        }
        return missing;
    }

    /** What is free of a site also changes with other tenants' use of their guarantees, which is nothing to this query. */
    private List<ResourceState> withItsPools(ResourceState state, Attempt attempt) {
        String site = state.resource().name();
        TenantLimit tenant = states.estate().rulesOf(attempt.query.tenant());
        if (states.poolsOf(state).isEmpty()) {
            return List.of(state);
        }
        ResourceState shared = states.named(Guarantees.sharedPool(site));
        return tenant.guaranteedCores().containsKey(site)
                ? List.of(state, shared, states.named(Guarantees.ownPool(site, tenant.name())))
                : List.of(state, shared);
    }

=======
>>>>>>> 55539368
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
        order.offersChanged(attempt.query.tenant());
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
<<<<<<< HEAD
        String tenant = running.remove(id);
        if (tenant != null) {
            order.offersChanged(tenant);
        }
||||||| constructed merge base
        running.remove(id);
=======
        turns.weighted().released(id);
        String tenant = running.remove(id);
        if (tenant != null) {
            turns.loadChanged(tenant);
        }
>>>>>>> 55539368
    }

    public void rejected(Attempt attempt, Decision.Rejection refusal) {
        bids.withdraw(attempt);
        holds.rejected(attempt, refusal.blockedBy());
    }

    public void finished(Attempt attempt) {
        forecasts.stopAsking(attempt);
        if (attempt.waits > 0) {
            remove(attempt);
<<<<<<< HEAD
            holds.giveBack(attempt);
            order.leave(attempt);
            if (wokenBy.remove(attempt) != null) {
                offers.taken();
            }
||||||| constructed merge base
            holds.giveBack(attempt);
            order.leave(attempt);
=======
            bids.withdraw(attempt);
            lines.left(attempt);
            owed.leaves(attempt);
            turns.leave(attempt);
>>>>>>> 55539368
        }
    }

    /** Held room grows first, and what is left is offered to the line. */
    public void review(ResourceState state) {
<<<<<<< HEAD
        if (state.owned) {
            borrowersHolds.review(state);
        } else {
            ownersHolds.review(state);
        }
        heldElsewhere.review(state);
        Attempt holder = holds.review(state);
        if (holder != null && stays.containsKey(holder)) {
            due.add(holder);
        }
        if (!stays.isEmpty()) {
            offerTo(lines.get(state.index));
            offerTo(linesFromAfar.get(state.index));
        }
    }

    private void offerTo(@Nullable WaitingLine line) {
        if (line != null && line.review()) {
            offers.add(line);
||||||| constructed merge base
        if (state.owned) {
            borrowersHolds.review(state);
        }
        Attempt holder = holds.review(state);
        if (holder != null && stays.containsKey(holder)) {
            due.add(holder);
        }
        WaitingLine line = stays.isEmpty() ? null : lines.get(state.index);
        if (line != null && line.review()) {
            offering.add(line);
=======
        holds.review(state);
        Attempt served = bids.review(state);
        if (served != null && stays.containsKey(served)) {
            due.add(served);
>>>>>>> 55539368
        }
        lines.review(state);
    }

    public void takeUpEstate() {
<<<<<<< HEAD
        for (Ownership.Move move : states.estate().moves()) {
            Stream.of(lines, linesFromAfar)
                    .flatMap(byResource -> Stream.ofNullable(byResource.remove(move.from())))
                    .forEach(closed -> closed.attempts().forEach(due::add));
        }
||||||| constructed merge base
        for (Ownership.Move move : states.estate().moves()) {
            WaitingLine closed = lines.remove(move.from());
            if (closed != null) {
                closed.attempts().forEach(due::add);
            }
        }
=======
        turns.takeUp(states.estate().tenants());
        lines.dissolveClosed(due::add);
>>>>>>> 55539368
    }

    public void somethingRecovered() {
        cutOff.forEach(due::add);
        cutOff.clear();
    }

    public boolean mayHaveNext() {
<<<<<<< HEAD
        return !due.isEmpty() || !offers.open().isEmpty();
||||||| constructed merge base
        return !due.isEmpty() || !offering.isEmpty();
=======
        return !due.isEmpty() || lines.hasOffers();
>>>>>>> 55539368
    }

    public int size() {
        return stays.size();
    }

    /** The first in order of those that are due, or are offered room. It stays until it is removed. */
    public @Nullable Attempt next() {
<<<<<<< HEAD
        lastOffered = due.first();
        lastOffering = null;
        for (Iterator<WaitingLine> each = offers.open().iterator(); each.hasNext(); ) {
            WaitingLine line = each.next();
            Attempt first = line.next();
            if (first == null) {
                each.remove();
            } else if (lastOffered == null || order.goesBefore(first, lastOffered)) {
                lastOffered = first;
                lastOffering = line;
            }
        }
        if (lastOffered != null && lastOffering != null) {
            wokenBy.put(lastOffered, lastOffering);
        }
        return lastOffered;
||||||| constructed merge base
        lastOffered = due.first();
        lastOffering = null;
        for (Iterator<WaitingLine> each = offering.iterator(); each.hasNext(); ) {
            WaitingLine line = each.next();
            Attempt first = line.next();
            if (first == null) {
                each.remove();
            } else if (lastOffered == null || order.goesBefore(first, lastOffered)) {
                lastOffered = first;
                lastOffering = line;
            }
        }
        return lastOffered;
=======
        return lines.next(due.first());
>>>>>>> 55539368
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
                        attempt.attendance.isAbsent(time.now()),
                        attempt.arrivedAt,
                        (double) (time.now() - attempt.arrivedAt) / Timeline.SECOND,
<<<<<<< HEAD
                        attempt.whyItWaits(time.now()),
                        holds.heldFor(attempt)))
||||||| constructed merge base
                        attempt.lastSetback,
                        holds.heldFor(attempt)))
=======
                        attempt.lastSetback,
                        heldFor(attempt)))
>>>>>>> 55539368
                .toList();
    }

    /** A quarter of the wait so far or of what is left, since a last plan alone may find the room just gone. */
    private long nap(Attempt attempt, long left) {
        long usual = Math.min(WaitingRules.LONGEST_NAP, Math.min(time.now() - attempt.arrivedAt, 2 * left) / 4);
        long planning = Math.max(WaitingRules.LEAST_PLANNING_TIME, attempt.planningTime);
        long fair = WaitingRules.NAP_PER_PLANNING_TIME * planning * turns.crowdLike(attempt);
        return WaitingRules.TICK + Math.max(forecasts.owesAnswerTo(attempt) ? 0 : usual, fair);
    }

<<<<<<< HEAD
    private WaitingLine lineOf(ResourceState state, Map<Integer, WaitingLine> byResource) {
        return byResource.computeIfAbsent(state.index, resource -> new WaitingLine(state, order, holds));
||||||| constructed merge base
    private WaitingLine lineOf(ResourceState state) {
        return lines.computeIfAbsent(state.index, resource -> new WaitingLine(state, order, holds));
=======
    /** By the resource's name. */
    private Map<String, Long> heldFor(Attempt attempt) {
        Map<String, Long> held = new TreeMap<>();
        for (int resource : bids.needsOf(attempt).resources()) {
            ResourceState state = states.get(resource);
            held.put(state.resource().name(), holds.heldFor(attempt, state));
        }
        return held;
>>>>>>> 55539368
    }
}
