package dev.tollgate.placement.flow;

import dev.tollgate.placement.AvailableCapacity;
import dev.tollgate.placement.Costs;
import org.jspecify.annotations.Nullable;

/**
 * Finds one query's best flow, and how much more that costs than on an idle estate. It looks in the query's subgraph first.
 * What it finds there stands only if it can be admitted, so a refusal always holds for the whole graph. It serves one plan.
 */
final class Offers {
    /** A wider search that saves less than this share of the cost has found the same flow again. */
    private static final double SAME_COST = 1e-3;

    /** Of the cost: a search stops within half of this for its routes, and again for its sites. */
    private static final double GAP = 0.1;

    /**
     * @param demand with the cap on its bill under which the flow was found
     * @param ideal the flow for an idle estate, or the flow itself if that was not worth finding
     * @param excess 0 if there is no threshold, or if the flow is not within its tenant's limits
     */
    record Offer(FlowDemand demand, Flow flow, Flow ideal, double excess, boolean withinLimits) {
        Offer withExcess(double other) {
            return new Offer(demand, flow, ideal, other, withinLimits);
        }
    }

    /** @param offer null if nothing fits, and the outcome then says how near a miss it was */
    record Found(@Nullable Offer offer, SolverOutcome outcome) {}

    private final Solver solver;
    private final FlowTotals tally;
    private final TenantRoom tenantRoom;
    private final AvailableCapacity room;
    private final Costs present;
    private final Costs idle;
    private final double value;

    Offers(
            Solver solver,
            FlowTotals tally,
            TenantRoom tenantRoom,
            AvailableCapacity room,
            Costs present,
            Costs idle,
            double value) {
        this.solver = solver;
        this.tally = tally;
        this.tenantRoom = tenantRoom;
        this.room = room;
        this.present = present;
        this.idle = idle;
        this.value = value;
    }

    Found best(FlowDemand demand, Scope near, Scope whole) {
        SolverOutcome nearby = solver.solveWithin(near, demand, room, present);
        Offer offer = offer(demand, nearby, near, near);
        if (near.isWhole() || (offer != null && offer.withinLimits && offer.excess <= value)) {
            return new Found(offer, nearby);
        }
        if (offer == null) {
            return nearby.impossible() ? new Found(null, nearby) : elsewhere(demand, nearby.nearest(), near, whole);
        }
        return new Found(
                offer.withinLimits
                        ? cheaperThan(offer, demand, nearby, near, whole)
                        : offer(demand, nearby, near, whole),
                nearby);
    }

    /**
     * Adds a premium to an offer that was found without it. If the query cannot pay that, it may go elsewhere in its subgraph,
     * but for no higher bill.
     *
     * @param due the premium of the offer's flow. These present prices include it.
     */
    Offer afterPremium(Offer first, double due, Scope near) {
        double cost = tally.of(first.flow.parts()).cost(present);
        // An offer that was cheap enough was never compared with the flow for an idle estate.
        double mostExcess = first.ideal.equals(first.flow) && cost - due <= value ? cost : first.excess + due;
        if (mostExcess <= value || first.excess > value) {
            return first.withExcess(first.excess + due);
        }
        FlowDemand capped = first.demand.cappedAt(tally.usd() * (1 + SAME_COST));
        Offer other = offer(capped, solver.solveWithin(near, capped, room, present), near, near);
        return other != null && other.withinLimits && other.excess < mostExcess ? other : first.withExcess(mostExcess);
    }

    /** Nothing fits in the subgraph. */
    private Found elsewhere(FlowDemand demand, @Nullable Flow miss, Scope near, Scope whole) {
        Flow ideal = idle.equals(present) || miss == null
                ? null
                : solver.solveWithin(near, demand, FreeCapacities.idle(room), idle)
                        .fitting();
        double ceiling =
                ideal == null ? Ceiling.NONE : value + tally.of(ideal.parts()).cost(idle);
        SolverOutcome wider = solver.widen(null, ceiling, demand, room, present);
        Offer offer = offer(demand, wider, near, whole);
        return new Found(offer == null || ideal == null ? offer : withMargin(offer), wider);
    }

    /** The subgraph's offer costs more than the query's value. It stands if the whole graph has no better. */
    private Offer cheaperThan(Offer offer, FlowDemand demand, SolverOutcome nearby, Scope near, Scope whole) {
        Flow known = nearby.nearest();
        SolverOutcome wider = solver.widen(known, offer.flow.cost() - (offer.excess - value), demand, room, present);
        Flow better = wider.fitting();
        if (offer.flow.equals(known) && (better == null || better.cost() > (1 - SAME_COST) * offer.flow.cost())) {
            return offer;
        }
        Offer other = offer(demand, better == null ? nearby : wider, near, whole);
        return other != null && other.withinLimits && withMargin(other).excess < offer.excess
                ? withMargin(other)
                : offer;
    }

    /**
     * A refusal names a value that would do. With that value a search of the whole graph has another ceiling, and may end at
     * another flow, so the figure allows for the gaps at which searches stop.
     */
    private Offer withMargin(Offer offer) {
        return offer.excess <= value
                ? offer
                : new Offer(offer.demand, offer.flow, offer.ideal, offer.excess + GAP * offer.flow.cost(), true);
    }

    /** @param forLimits where to look for a flow that keeps to the tenant's limits, if this one does not */
    private @Nullable Offer offer(FlowDemand demand, SolverOutcome outcome, Scope near, Scope forLimits) {
        Flow best = outcome.fitting();
        if (best == null || !tally.of(best.parts()).fits(demand, room)) {
            return null;
        }
        TenantRoom.Kept kept = tenantRoom.keep(demand, best, forLimits, room, present);
        boolean withinLimits = tenantRoom.holds(demand, kept.flow().parts(), room);
        return idle.equals(present) || !withinLimits
                ? new Offer(kept.demand(), kept.flow(), kept.flow(), 0, withinLimits)
                : weigh(kept.demand(), kept.flow(), near);
    }

    private Offer weigh(FlowDemand demand, Flow best, Scope near) {
        double cost = tally.of(best.parts()).cost(present);
        double idleCost = tally.cost(idle);
        if (cost <= value) {
            // No idle cost could change the verdict, and a second search would double the time.
            return new Offer(demand, best, best, Math.max(0, cost - idleCost), true);
        }
        Flow ideal = solver.solve(near, demand, FreeCapacities.idle(room), idle).fitting();
        if (ideal == null) {
            ideal = best;
        }
        idleCost = Math.min(idleCost, tally.of(ideal.parts()).cost(idle));
        if (cost - idleCost > value
                && tally.fits(demand, room)
                && tally.cost(present) < cost
                && tenantRoom.holds(demand, ideal.parts(), room)) {
            // The second search did better than the first, and the query must not pay for the difference.
            cost = tally.cost(present);
            best = new Flow(ideal.parts(), ideal.sites(), cost, true);
        }
        return new Offer(demand, best, ideal, Math.max(0, cost - idleCost), true);
    }
}
