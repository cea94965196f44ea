package dev.tollgate.benchmarks.planner;

import dev.tollgate.analysis.workload.Workload;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Query;
import dev.tollgate.placement.AvailableCapacity;
import dev.tollgate.placement.Costs;
import dev.tollgate.placement.Planner;
import dev.tollgate.placement.Tariff;
import dev.tollgate.placement.Verdict;
import dev.tollgate.placement.flow.Bill;
import dev.tollgate.placement.flow.FlowPlanner;
import java.util.DoubleSummaryStatistics;
import java.util.List;

/**
 * Compares the planner with OR-Tools inside a replay, at the policy's own prices. It takes contested queries: those that
 * are refused, are split, or cost at least a tenth of their value more than on an idle estate. Times are CPU time.
 *
 * <p>The arguments are a seed, and then any number of {@code WORKLOAD:POLICY:N}, to take every Nth contested query.
 */
public final class SolverComparison {
    private static final double CONTESTED = 0.1;
    private static final int EXACT_SEGMENTS = 48;
    /** OR-Tools is timed on a coarser model. */
    private static final int TIMED_SEGMENTS = 8;
    /** Until then the compiler is at work, and the estate fills. */
    private static final int WARM_UP_PLANS = 20_000;

    private final int every;
    private final DoubleSummaryStatistics gaps = new DoubleSummaryStatistics();
    private int plans;
    private int contested;
    private int compared;
    private int missed;
    private long plannerNanos;
    private long exactNanos;

    /** The same prices with no threshold, so that the planner solves one problem, as OR-Tools does. */
    private static final class OneProblem implements Tariff {
        private Costs costs = Bill.UNWEIGHTED;

        @Override
        public Costs present(Query query, AvailableCapacity room) {
            return costs;
        }

        @Override
        public Costs idle(Query query, AvailableCapacity room) {
            return costs;
        }
    }

    private SolverComparison(int every) {
        this.every = every;
    }

    public static void main(String[] arguments) {
        System.out.println("| workload | policy | queries | fit | missed | mean gap | worst gap | planner µs "
                + "| OR-Tools µs | ratio |\n" + "| --- ".repeat(10) + "|");
        for (String row : List.of(arguments).subList(1, arguments.length)) {
            String[] fields = row.split(":", -1);
            Workload workload = Workload.of(fields[0], Long.parseLong(arguments[0]));
            SolverComparison comparison = new SolverComparison(Integer.parseInt(fields[2]));
            Tap.replay(workload.withSeconds(workload.seconds() / 3), fields[1], comparison::watching);
            System.out.printf("| %s | %s | %s |%n", fields[0], fields[1], comparison.figures());
        }
    }

    private Planner watching(Estate estate, Planner planner) {
        OneProblem problem = new OneProblem();
        Planner once = new FlowPlanner(estate, problem);
        return (query, value, room) -> {
            Verdict verdict = planner.plan(query, value, room);
            problem.costs = ((FlowPlanner) planner).tariff().present(query, room);
            long start = CpuTime.nanos();
            Verdict ours = once.plan(query, value, room);
            long nanos = CpuTime.nanos() - start;
            if (++plans > WARM_UP_PLANS && isContested(query, verdict) && ++contested % every == 0) {
                plannerNanos += nanos;
                compare(new Situation(estate, query, EstateSnapshot.of(estate, room)), problem.costs, ours);
            }
            return verdict;
        };
    }

    private static boolean isContested(Query query, Verdict verdict) {
        return !(verdict instanceof Verdict.Place place)
                || place.admission().cost() >= CONTESTED * place.admission().threshold()
                || place.admission().placement().parts().size() > query.inputs().size();
    }

    private void compare(Situation situation, Costs costs, Verdict ours) {
        compared++;
        exactNanos += ExactPlacement.solve(situation, costs, TIMED_SEGMENTS).solveNanos();
        ExactPlacement.Result exact = ExactPlacement.solve(situation, costs, EXACT_SEGMENTS);
        if (ours instanceof Verdict.Place place) {
            gaps.accept(exact.gapOf(situation.costOf(place.admission().placement(), costs)));
        } else if (exact.fits()) {
            missed++;
        }
    }

    private String figures() {
        return String.format(
                "%d | %d | %d | %.2f%% | %.1f%% | %.0f | %.0f | %.0f",
                compared,
                gaps.getCount() + missed,
                missed,
                100 * gaps.getAverage(),
                100 * gaps.getMax(),
                plannerNanos / 1e3 / compared,
                exactNanos / 1e3 / compared,
                (double) exactNanos / plannerNanos);
    }
}
