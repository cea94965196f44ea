package dev.tollgate.placement.flow;

import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Chooses the sites of one query's whole tasks: it solves the flow for one choice, and lets the prices name the next. */
final class SiteSearch {
    /** A choice is tried only if it might save this share of the cost. */
    private static final double WORTH_TRYING = 0.05;
    /** How many choices that fit may fail in a row to improve a flow. One that overflows rules out its like. */
    private static final int PATIENCE = 2;

    /** With so few whole tasks, the search goes on until no choice can be cheaper, or its steps are spent. */
    private static final int FEW_TASKS = 8;

    /** Two, so that tasks can swap sites. */
    private static final int MOST_MOVES = 2;
    /** An overflow below this, in millicores or kbit/s, proves nothing. */
    private static final double LEAST_OVERFLOW = 0.1;

    private static final long STEPS_FOR_ONE_CHOICE = 50_000;

    private final FlowDemand demand;
    private final ResourceCosts market;
    private final FlowRouter router;
    private final Basis basis;
    private final Effort effort;
    private final FlowSolver solver;
    private final CapacityCuts cuts;
    private final double ceiling;
    /** Whether every choice tried so far is proved to overflow. */
    private boolean triedOnesOverflow = true;

    private boolean impossible;

    SiteSearch(FlowDemand demand, ResourceCosts market, FlowRouter router, Basis basis, Effort effort, double ceiling) {
        this.ceiling = ceiling;
        this.demand = demand;
        this.market = market;
        this.router = router;
        this.basis = basis;
        this.effort = effort;
        solver = new FlowSolver(demand, market, router, basis, ceiling);
        cuts = new CapacityCuts(demand.wholeTasks, market.scope(), effort);
    }

    /**
     * @param firstSites by task, where to start from, or null to let the prices say
     * @param showsNothingFits a quicker proof to try, if the first flow overflows
     */
    SolverOutcome run(int @Nullable [] firstSites, Predicate<Flow> showsNothingFits) {
        Flow first = solver.first(firstSites);
        return first == null || (!first.fits() && showsNothingFits.test(first))
                ? new SolverOutcome(first, true)
                : improve(first);
    }

    /** Goes on from a flow that was found among fewer sites. */
    SolverOutcome resume(Flow known) {
        return improve(solver.resumed(known));
    }

    private SolverOutcome improve(Flow first) {
        Flow best = first;
        if (best.fits() && demand.wholeTasks == 0) {
            return new SolverOutcome(best, false);
        }
        Flow last = best;
        for (int failures = 0;
                (failures < PATIENCE || hasFewTasks()) && solver.converged() && !solver.allAreTooDear(); ) {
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
            } else if (last.fits()) {
                failures++;
            }
        }
        return new SolverOutcome(best, impossible);
    }

    private boolean hasFewTasks() {
        return demand.wholeTasks > 1 && demand.wholeTasks <= FEW_TASKS;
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
        triedOnesOverflow &= !flow.fits() && cuts.bound(flow.sites()) >= leastCostOfOverflow();
    }

    private int @Nullable [] cheaperChoice(Flow best) {
        double target = Math.min(ceiling, best.cost() * (1 - WORTH_TRYING));
        int[] sites = cuts.mostPromising(best.sites(), 1, target, STEPS_FOR_ONE_CHOICE);
        return sites != null || demand.wholeTasks < 2
                ? sites
                : cuts.mostPromising(
                        best.sites(), hasFewTasks() ? demand.wholeTasks : MOST_MOVES, target, STEPS_FOR_ONE_CHOICE);
    }

    private int @Nullable [] choiceThatMayFit(Flow best) {
        int[] sites = cuts.mostPromising(best.sites(), 1, leastCostOfOverflow(), STEPS_FOR_ONE_CHOICE);
        if (sites == null) {
            sites = cuts.mostPromising(best.sites(), demand.wholeTasks, leastCostOfOverflow(), STEPS_FOR_ONE_CHOICE);
        }
        if (sites == null && !cuts.wasExhaustive()) {
            return cuts.mostPromising(best.sites(), 1, best.cost(), STEPS_FOR_ONE_CHOICE);
        }
        impossible = sites == null && triedOnesOverflow;
        return sites;
    }

    private double leastCostOfOverflow() {
        double named = 0;
        for (double amount : demand.totalNamed) {
            named += amount;
        }
        return market.penalty() * (LEAST_OVERFLOW + 1e-7 * (demand.totalKbps + demand.totalMillicores + named));
    }
}
