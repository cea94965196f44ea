package dev.tollgate.placement.flow;

import dev.tollgate.placement.AvailableCapacity;
import dev.tollgate.placement.Costs;
import org.jspecify.annotations.Nullable;

/** Finds the cheapest flow of a query in a room. It keeps its working memory from one search to the next. */
final class Solver {
    /** About 10 ms. The first guess is always finished. */
    private static final long STEPS = 2_000_000;
    /** One unit of overflow costs this many times what a placement is expected to cost at most. */
    private static final double PENALTY_FACTOR = 1e3;

    /**
     * @param known a flow of the same demand to go on from
     * @param ceiling see {@link Ceiling}
     */
    private record Start(@Nullable Flow known, double ceiling) {
        static final Start AFRESH = new Start(null, Ceiling.NONE);
    }

    private final FlowNetwork network;
    private final Effort effort = new Effort();
    private final ResourceCosts market;
    private final FlowRouter router;
    private final Basis basis;
    private final Bottlenecks bottlenecks;

    Solver(FlowNetwork network, FlowTotals tally) {
        this.network = network;
        market = new ResourceCosts(network);
        router = new FlowRouter(network, market, effort);
        basis = new Basis(market, effort);
        bottlenecks = new Bottlenecks(network, market, tally);
    }

    /** The cheapest flow among the near sites, or if none fits there, among all. */
    SolverOutcome solve(Scope near, FlowDemand demand, AvailableCapacity room, Costs costs) {
        SolverOutcome outcome = solveWithin(near, demand, room, costs);
        return outcome.fitting() != null || outcome.impossible() || near.isWhole()
                ? outcome
                : widen(null, Ceiling.NONE, demand, room, costs);
    }

    /** The outcome is called impossible only if that is proved for the whole graph. */
    SolverOutcome solveWithin(Scope scope, FlowDemand demand, AvailableCapacity room, Costs costs) {
        market.keepWithin(scope);
        return inWholeUnits(Start.AFRESH, demand, room, costs);
    }

    /**
     * Searches the whole graph. If every flow is above the ceiling, it returns one of them, which need not be the cheapest.
     *
     * @param known one that fits, to go on from
     */
    SolverOutcome widen(@Nullable Flow known, double ceiling, FlowDemand demand, AvailableCapacity room, Costs costs) {
        market.keepWithin(network.whole);
        // Rounding to whole units starts from the cheapest flow, and may end with one of another demand.
        return inWholeUnits(demand.hasSteps ? Start.AFRESH : new Start(known, ceiling), demand, room, costs);
    }

    /** A count that grows whenever a search or a proof comes to something unreachable. */
    long unreachableMet() {
        return market.unreachableMet();
    }

    private SolverOutcome inWholeUnits(Start start, FlowDemand demand, AvailableCapacity room, Costs costs) {
        SolverOutcome outcome = inAnyShares(start, demand, room, costs);
        return demand.hasSteps
                ? new WholeUnits(network, market, router, room, costs)
                        .of(demand, outcome, other -> inAnyShares(Start.AFRESH, other, room, costs))
                : outcome;
    }

    private SolverOutcome inAnyShares(Start start, FlowDemand demand, AvailableCapacity room, Costs costs) {
        bottlenecks.forget();
        SolverOutcome outcome = repaired(start, demand, room, costs);
        if (outcome.fitting() != null || market.scope().isWhole()) {
            return outcome;
        }
        Flow miss = outcome.nearest();
        return new SolverOutcome(
                miss, miss == null ? router.isCutOff(demand) : bottlenecks.proveTooTight(demand, room, miss));
    }

    private SolverOutcome repaired(Start start, FlowDemand demand, AvailableCapacity room, Costs costs) {
        SolverOutcome outcome = cheapest(start, demand, room, costs);
        Flow nearest = outcome.nearest();
        if (nearest == null || nearest.fits() || outcome.impossible() || !effort.isSpent()) {
            return outcome;
        }
        open(demand, room, costs, market.penalty());
        Flow repaired = new Rerouting(network, demand, market, router, effort).repair(nearest);
        return repaired == null ? outcome : new SolverOutcome(repaired, false);
    }

    private SolverOutcome cheapest(Start start, FlowDemand demand, AvailableCapacity room, Costs costs) {
        double gb = demand.totalKbps * demand.gbPerKbps;
        double expected = 1 + costs.usdWeight() * gb * network.dearestUsdPerGb * Math.max(1, network.sites / 10.0);
        SolverOutcome outcome = search(start, demand, room, costs, expected, null);
        if (outcome.fitting() == null && !bottlenecks.haveProof() && market.dearestCost() > 10 * expected) {
            // Prices were so high that an overflow may have looked like a bargain.
            return search(Start.AFRESH, demand, room, costs, market.dearestCost(), null);
        }
        Flow nearest = outcome.nearest();
        if (costs instanceof Bill && !outcome.impossible() && nearest != null && HomePacking.mayBeat(demand, nearest)) {
            int[] homes = HomePacking.find(network, demand, room);
            Flow atHome = homes == null
                    ? null
                    : search(Start.AFRESH, demand, room, costs, expected, homes).fitting();
            if (atHome != null && (!nearest.fits() || atHome.cost() < nearest.cost())) {
                return new SolverOutcome(atHome, false);
            }
        }
        return outcome;
    }

    private SolverOutcome search(
            Start start,
            FlowDemand demand,
            AvailableCapacity room,
            Costs costs,
            double expectedCost,
            int @Nullable [] firstSites) {
        open(demand, room, costs, PENALTY_FACTOR * expectedCost);
        SiteSearch search = new SiteSearch(demand, market, router, basis, effort, start.ceiling);
        return start.known == null
                ? search.run(
                        firstSites, miss -> !market.scope().isWhole() && bottlenecks.proveTooTight(demand, room, miss))
                : search.resume(start.known);
    }

    private void open(FlowDemand demand, AvailableCapacity room, Costs costs, double penalty) {
        effort.allow(STEPS);
        market.open(demand, room, costs, penalty);
        router.open(demand);
    }
}
