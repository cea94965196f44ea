package dev.tollgate.admission.waiting;

import dev.tollgate.admission.attempts.Attempt;
import dev.tollgate.admission.state.LeaderContext;
import dev.tollgate.admission.state.ResourceState;
import dev.tollgate.admission.state.ResourceStates;
import dev.tollgate.admission.state.Timeline;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Input;
import dev.tollgate.model.NamedResources;
import dev.tollgate.model.Ownership;
import dev.tollgate.model.Query;
import dev.tollgate.model.Quota;
import dev.tollgate.model.Reasons;
import dev.tollgate.model.Resource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A {@link WaitingLine} for each resource, and one for queries that could send their data to any site. Room that falls free
 * is offered to a line in order of rank, until it is gone or a few plans have been in vain. So a release costs about the
 * same however long the line is.
 */
final class Lines {
    /** One resource's room, as it is offered to one line. Effort is counted in plans. */
    private static final class Offer {
        final WaitingLine line;
        final ResourceState state;
        /** What may still be wasted on the last release. */
        double effortLeft;
        /** What may be wasted before the offer must pause. Other cells' use goes up and down with every message. */
        double credit = WaitingRules.MOST_CREDIT;

        long creditedAt = Timeline.LONG_AGO;

        Offer(WaitingLine line, ResourceState state) {
            this.line = line;
            this.state = state;
        }

        void waste(double plans) {
            effortLeft -= plans;
            credit -= plans;
        }

        boolean hasCredit(long now) {
            double earned = (double) (now - creditedAt) / WaitingRules.TICK * WaitingRules.VAIN_PLANS_PER_RELEASE;
            credit =
                    Math.min(WaitingRules.MOST_CREDIT, Math.max(credit, -WaitingRules.VAIN_PLANS_PER_RELEASE) + earned);
            creditedAt = now;
            return credit > 0;
        }
    }

    /** A resource's offers. */
    private static final class Watch {
        @Nullable
        Offer toOwnLine;

        @Nullable
        Offer toAnySite;
    }

    private final Timeline time;
    private final ResourceStates states;
    private final TenantTurns turns;
    private final Holds holds;
    /** It has offers of its own, so queries whose data cannot reach a site do not use up the offer to that site's line. */
    private final WaitingLine anySite;

    /** Likewise for each named resource, by its name. */
    private final Map<String, WaitingLine> anyStock = new HashMap<>();

    private final Map<Integer, Watch> watches = new HashMap<>();
    /** Those that have had a line of their own. */
    private final BitSet lined = new BitSet();

    // By resource, the least that it has had since it was last reviewed. Every change is, so these are flat.
    private long[] leastFree = {};
    private long[] leastUnreserved = {};

    private final Set<Offer> offers = new LinkedHashSet<>();
    private final Set<Offer> paused = new LinkedHashSet<>();
    /** The queries that an offer has woken, until they are decided or wait again. */
    private final Map<Attempt, Offer> taken = new HashMap<>();

    Lines(LeaderContext context, TenantTurns turns, Holds holds) {
        states = context.states();
        time = context.time();
        this.turns = turns;
        this.holds = holds;
        anySite = new WaitingLine(turns);
    }

    /** Puts a refused query in every line where it may get what it lacks, and returns those. */
    List<WaitingLine> join(Attempt attempt, Decision.Rejection refusal) {
        Offer inVain = taken.remove(attempt);
        if (inVain != null) {
            inVain.waste(1);
            attempt.offeredElsewhere = Math.max(
                    attempt.offeredElsewhere, inVain.line == anySite ? holds.freeFor(attempt, inVain.state) : 0);
        }
        Map<ResourceState, Long> missing = new LinkedHashMap<>();
        for (Decision.Blocker blocker : refusal.blockedBy()) {
            missing.put(states.named(blocker.resource()), blocker.needed() - blocker.free());
        }
        List<WaitingLine> joined = new ArrayList<>();
        if (refusal.reason().equals(Reasons.NO_CAPACITY) || refusal.reason().equals(Reasons.UNREACHABLE)) {
            long leastMovable = addOtherSites(attempt, missing);
            if (leastMovable < Long.MAX_VALUE) {
                anySite.add(attempt, Math.max(leastMovable / 2, 2 * attempt.offeredElsewhere) + 1);
                joined.add(anySite);
            }
            leastAsked(attempt.query).forEach((name, least) -> {
                WaitingLine line = anyStock.computeIfAbsent(name, first -> new WaitingLine(turns));
                line.add(attempt, least / 2 + 1);
                joined.add(line);
            });
        }
        missing.forEach((state, amount) ->
                withItsPools(state, attempt).forEach(each -> joined.add(join(attempt, each, amount))));
        return joined;
    }

    /** By name, the thousandths that the query's smallest input asks for. Any site may come to have that much. */
    private static Map<String, Long> leastAsked(Query query) {
        Map<String, Long> least = new TreeMap<>();
        for (Input input : query.inputs()) {
            input.resources()
                    .forEach((name, amount) -> least.merge(name, NamedResources.thousandthsAsked(amount), Math::min));
        }
        return least;
    }

    /** Other routes may make up the rest, so half of what is missing is worth a plan. */
    private WaitingLine join(Attempt attempt, ResourceState state, long missing) {
        Watch watch = watchOf(state);
        if (watch.toOwnLine == null) {
            watch.toOwnLine = new Offer(new WaitingLine(turns), state);
            lined.set(state.index);
        }
        WaitingLine line = watch.toOwnLine.line;
        // Lacking one unit usually means only that the resource is full. Of max_running, it is all that a query needs.
        long ifFull = Quota.of(state.resource().name()) == Quota.RUNNING ? 1 : state.capacity() / 100 + 1;
        line.add(attempt, holds.freeFor(attempt, state) + (missing > 1 ? missing / 2 : ifFull));
        makeRoomFor(state);
        leastFree[state.index] = Math.min(leastFree[state.index], state.free());
        leastUnreserved[state.index] = Math.min(leastUnreserved[state.index], state.unreserved());
        return line;
    }

    /**
     * A refusal names the obstacles of one placement, so this adds the other full sites that the query names. Returns the
     * millicores of its smallest input that could go to yet other sites, or {@link Long#MAX_VALUE}.
     */
    private long addOtherSites(Attempt attempt, Map<ResourceState, Long> missing) {
        long leastMovable = Long.MAX_VALUE;
        for (Input input : attempt.query.inputs()) {
            long millicores = (long) (1000 * input.cores());
            List<String> allowed = input.allowedSites() != null ? input.allowedSites() : attempt.query.computeSites();
            addFull(input.sites(), millicores, attempt, missing);
            addFull(allowed == null ? List.of() : allowed, millicores, attempt, missing);
            if (millicores > 0 && (allowed == null || missing.size() >= WaitingRules.MOST_LINES)) {
                leastMovable = Math.min(leastMovable, millicores);
            }
        }
        return leastMovable;
    }

    private void addFull(List<String> sites, long millicores, Attempt attempt, Map<ResourceState, Long> missing) {
        for (String name : sites) {
            ResourceState site = states.named(name);
            long lacking = millicores - holds.freeFor(attempt, site);
            if (lacking > 0 && missing.size() < WaitingRules.MOST_LINES) {
                missing.putIfAbsent(site, lacking);
            }
        }
    }

    /** What is free of a site also changes with other tenants' use of their guarantees, which is nothing to this query. */
    private List<ResourceState> withItsPools(ResourceState state, Attempt attempt) {
        List<ResourceState> all = new ArrayList<>(List.of(state));
        all.addAll(states.poolsOpenTo(states.estate().tenants().of(attempt.query.tenant()), state));
        return all;
    }

    /** Offers what has fallen free. Cores at a site that had plenty are no news to queries that could go anywhere. */
    void review(ResourceState state) {
        makeRoomFor(state);
        long free = state.free();
        long unreserved = state.unreserved();
        long wasFree = leastFree[state.index];
        long wasUnreserved = leastUnreserved[state.index];
        if (free > wasFree || unreserved > wasUnreserved) {
            Offer own = lined.get(state.index) ? watchOf(state).toOwnLine : null;
            boolean wanted = own != null && open(own);
            boolean isNews = wanted || free > 2 * wasFree || unreserved > 2 * wasUnreserved;
            WaitingLine anywhere = isNews ? lineOfAnySite(state) : null;
            if (anywhere != null) {
                Watch watch = watchOf(state);
                watch.toAnySite = watch.toAnySite == null ? new Offer(anywhere, state) : watch.toAnySite;
                open(watch.toAnySite);
            }
        }
        leastFree[state.index] = free;
        leastUnreserved[state.index] = unreserved;
    }

    private @Nullable WaitingLine lineOfAnySite(ResourceState state) {
        Resource resource = state.resource();
        if (resource.kind() == Resource.Kind.NAMED) {
            return anyStock.get(NamedResources.nameIn(resource.name()));
        }
        return resource.kind() == Resource.Kind.COMPUTE ? anySite : null;
    }

    private void makeRoomFor(ResourceState state) {
        if (state.index >= leastFree.length) {
            leastFree = Arrays.copyOf(leastFree, states.count());
            leastUnreserved = Arrays.copyOf(leastUnreserved, states.count());
        }
    }

    private boolean open(Offer offer) {
        boolean anyAwake = offer.line.wake(offer.state.unreserved());
        if (anyAwake) {
            offer.effortLeft = WaitingRules.VAIN_PLANS_PER_RELEASE;
            offers.add(offer);
        }
        return anyAwake;
    }

    /** Cells that are offered the same room all book it, and all but one lose it again. That frees it for another offer. */
    void fellThrough(Attempt attempt) {
        Offer offer = taken.get(attempt);
        if (offer != null) {
            offer.credit -= WaitingRules.VAIN_PLANS_PER_RELEASE;
        }
    }

    /** An offer that shortens its line has earned a few more plans. */
    void left(Attempt attempt) {
        Offer offer = taken.remove(attempt);
        if (offer != null) {
            offer.credit += WaitingRules.VAIN_PLANS_PER_RELEASE;
        }
    }

    void sweep() {
        offers.addAll(paused);
        paused.clear();
    }

    boolean hasOffers() {
        return !offers.isEmpty();
    }

    /** The first in rank of the rival and of those that are offered room. */
    @Nullable
    Attempt next(@Nullable Attempt rival) {
        Attempt best = rival;
        Offer itsOffer = null;
        for (Iterator<Offer> each = offers.iterator(); each.hasNext(); ) {
            Offer offer = each.next();
            Attempt first = takerOf(offer);
            if (first == null) {
                each.remove();
            } else if (best == null || (first != best && turns.goesBefore(first, best))) {
                best = first;
                itsOffer = offer;
            }
        }
        if (best != null && itsOffer != null) {
            taken.put(best, itsOffer);
        }
        return best;
    }

    private @Nullable Attempt takerOf(Offer offer) {
        while (offer.effortLeft > 0 && offer.state.unreserved() > 0) {
            if (!offer.hasCredit(time.now())) {
                paused.add(offer);
                return null;
            }
            Attempt first = offer.line.firstAwake();
            if (first == null || !offer.line.skips(first, holds.freeFor(first, offer.state))) {
                return first;
            }
            offer.waste(1.0 / WaitingRules.SKIPS_PER_PLAN);
        }
        return null;
    }

    /** No room falls free under an index that a move has closed, so its queries must be planned again. */
    void dissolveClosed(Consumer<Attempt> planAgain) {
        for (Ownership.Move move : states.estate().moves()) {
            Offer closed = watchOf(states.get(move.from())).toOwnLine;
            if (closed != null) {
                closed.line.attempts().forEach(planAgain);
            }
        }
    }

    private Watch watchOf(ResourceState state) {
        return watches.computeIfAbsent(state.index, index -> new Watch());
    }
}
