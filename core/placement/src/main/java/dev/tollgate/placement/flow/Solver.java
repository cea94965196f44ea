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

    private final FlowNetwork network;
    private final Effort effort = new Effort();
    private final ResourceCosts market;
    private final FlowRouter router;
    private final Basis basis;

    Solver(FlowNetwork network) {
        this.network = network;
        market = new ResourceCosts(network);
        router = new FlowRouter(network, market, effort);
        basis = new Basis(market, effort);
    }

    SolverOutcome solve(FlowDemand demand, AvailableCapacity room, Costs costs) {
        SolverOutcome outcome = inAnyShares(demand, room, costs);
        return demand.hasSteps
                ? new WholeUnits(network, market, router, room, costs)
                        .of(demand, outcome, other -> inAnyShares(other, room, costs))
                : outcome;
    }

    private SolverOutcome inAnyShares(FlowDemand demand, AvailableCapacity room, Costs costs) {
        SolverOutcome outcome = cheapest(demand, room, costs);
        Flow nearest = outcome.nearest();
        if (nearest == null || nearest.fits() || outcome.impossible() || !effort.isSpent()) {
            return outcome;
        }
        open(demand, room, costs, market.penalty());
        Flow repaired = new Rerouting(network, demand, market, router, effort).repair(nearest);
        return repaired == null ? outcome : new SolverOutcome(repaired, false);
    }

    private SolverOutcome cheapest(FlowDemand demand, AvailableCapacity room, Costs costs) {
        double gb = demand.totalKbps * demand.gbPerKbps;
        double expected = 1 + costs.usdWeight() * gb * network.dearestUsdPerGb * Math.max(1, network.sites / 10.0);
        SolverOutcome outcome = search(demand, room, costs, expected, null);
        if (outcome.fitting() == null && market.dearestCost() > 10 * expected) {
            // Prices were so high that an overflow may have looked like a bargain.
            return search(demand, room, costs, market.dearestCost(), null);
        }
        Flow nearest = outcome.nearest();
        if (costs instanceof Bill && !outcome.impossible() && nearest != null && HomePacking.mayBeat(demand, nearest)) {
            int[] homes = HomePacking.find(network, demand, room);
            Flow atHome = homes == null
                    ? null
                    : search(demand, room, costs, expected, homes).fitting();
            if (atHome != null && (!nearest.fits() || atHome.cost() < nearest.cost())) {
                return new SolverOutcome(atHome, false);
            }
        }
        return outcome;
    }

    private SolverOutcome search(
            FlowDemand demand, AvailableCapacity room, Costs costs, double expectedCost, int @Nullable [] firstSites) {
        open(demand, room, costs, PENALTY_FACTOR * expectedCost);
        return new SiteSearch(demand, market, router, basis, effort).run(firstSites);
    }

    private void open(FlowDemand demand, AvailableCapacity room, Costs costs, double penalty) {
        effort.allow(STEPS);
        market.open(demand, room, costs, penalty);
        router.open(demand);
    }
}
