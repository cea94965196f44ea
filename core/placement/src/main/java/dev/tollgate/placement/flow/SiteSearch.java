package dev.tollgate.placement.flow;

import org.jspecify.annotations.Nullable;

/** Chooses the sites of one query's whole tasks: it solves the flow for one choice, and lets the prices name the next. */
final class SiteSearch {
    /** A choice is tried only if it might save this share of the cost. */
    private static final double WORTH_TRYING = 0.05;
    /** How many choices in a row may fail to improve a flow that fits. */
    private static final int PATIENCE = 2;

    /** Two, so that tasks can swap sites. */
    private static final int MOST_MOVES = 2;
    /** An overflow below this, in millicores or kbit/s, proves nothing. */
    private static final double LEAST_OVERFLOW = 0.1;

    /** A flow that fits costs less than this many of the dearest resource. */
    private static final double DEAREST_RESOURCES = 100;

    private static final long STEPS_FOR_ONE_CHOICE = 50_000;

    private final FlowDemand demand;
    private final ResourceCosts market;
    private final FlowRouter router;
    private final Basis basis;
    private final Effort effort;
    private final FlowSolver solver;
    private final CapacityCuts cuts;
    /** The least that any choice tried so far is proved to cost, or 0 if one of them fits. */
    private double leastOfTried = Double.POSITIVE_INFINITY;

    private boolean impossible;

    SiteSearch(
            FlowDemand demand, ResourceCosts market, FlowRouter router, Basis basis, Effort effort, FlowSolver solver) {
        this.demand = demand;
        this.market = market;
        this.router = router;
        this.basis = basis;
        this.effort = effort;
        this.solver = solver;
        cuts = new CapacityCuts(demand.wholeTasks, effort);
    }

    /** @param best the solver's last flow */
    SolverOutcome run(Flow best) {
        if (best.fits() && demand.wholeTasks == 0) {
            return new SolverOutcome(best, false);
        }
        Flow last = best;
        for (int failures = 0; failures < PATIENCE && solver.converged(); ) {
            if (last != null) {
                learnFrom(last);
            }
            int[] sites = best.fits() ? cheaperChoice(best) : choiceThatMayFit(best);
            if (sites == null || effort.isSpent()) {
                break;
            }
            last = solver.moved(best, sites);
            if (last == null) {
                cuts.exclude(sites);
            } else if (last.fits() == best.fits() ? last.cost() < best.cost() : last.fits()) {
                best = last;
                failures = 0;
            } else if (best.fits()) {
                failures++;
            }
        }
        return new SolverOutcome(best, impossible);
    }

    private void learnFrom(Flow flow) {
        double base = flow.cost() - solver.slack();
        double[][] prices = new double[demand.wholeTasks][];
        for (int index = 0; index < prices.length; index++) {
            double paid = 0;
            for (Commodity member : demand.tasks[index].members()) {
                paid += basis.priceOf(member.input());
            }
            base -= paid;
            prices[index] = router.sitePrices(demand.tasks[index], flow.fits() ? paid : Double.POSITIVE_INFINITY);
        }
        cuts.add(base, prices);
        cuts.exclude(flow.sites());
        leastOfTried = Math.min(leastOfTried, flow.fits() ? 0 : cuts.bound(flow.sites()));
    }

    private int @Nullable [] cheaperChoice(Flow best) {
        double target = best.cost() * (1 - WORTH_TRYING);
        int[] sites = cuts.mostPromising(best.sites(), 1, target, STEPS_FOR_ONE_CHOICE);
        return sites != null || demand.wholeTasks < 2
                ? sites
                : cuts.mostPromising(best.sites(), MOST_MOVES, target, STEPS_FOR_ONE_CHOICE);
    }

    private int @Nullable [] choiceThatMayFit(Flow best) {
        int[] sites = cuts.mostPromising(best.sites(), 1, leastCostOfOverflow(), STEPS_FOR_ONE_CHOICE);
        if (sites == null) {
            sites = cuts.mostPromising(best.sites(), demand.wholeTasks, leastCostOfOverflow(), STEPS_FOR_ONE_CHOICE);
        }
        if (sites == null && !cuts.wasExhaustive()) {
            return cuts.mostPromising(best.sites(), 1, best.cost(), STEPS_FOR_ONE_CHOICE);
        }
        impossible = sites == null && leastOfTried >= leastCostOfOverflow();
        return sites;
    }

    /** No flow that fits costs this much. */
    private double leastCostOfOverflow() {
        return Math.max(
                market.penalty() * (LEAST_OVERFLOW + 1e-7 * (demand.totalKbps + demand.totalMillicores)),
                DEAREST_RESOURCES * market.dearestCost());
    }
}
