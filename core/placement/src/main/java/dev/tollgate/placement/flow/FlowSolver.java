package dev.tollgate.placement.flow;

import static java.lang.Double.POSITIVE_INFINITY;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The cheapest flow of one query once its whole tasks have their sites, by column generation: share the inputs among
 * the known columns, search for cheaper ones at the prices that result, and repeat.
 */
final class FlowSolver {
    /** It stops once the optimum is proved to be within this share of the cost. */
    private static final double GAP = 0.05;
    /** A share this small is a rounding error. */
    private static final double TRACE = 1e-11;

    private final FlowDemand demand;
    private final ResourceCosts market;
    private final FlowRouter router;
    private final Basis basis;
    /** The columns that keep to the present sites. */
    private final List<Column> columns = new ArrayList<>();

    private final double ceiling;
    private double slack;
    private boolean converged;
    private boolean tooDear;

    FlowSolver(FlowDemand demand, ResourceCosts market, FlowRouter router, Basis basis, double ceiling) {
        this.ceiling = ceiling;
        this.demand = demand;
        this.market = market;
        this.router = router;
        this.basis = basis;
    }

    /** Places the tasks one by one, and then improves the flow. Null if some task has no site that it can get to. */
    @Nullable
    Flow first(int @Nullable [] preferred) {
        Column[] start = new Column[demand.commodities.length];
        int[] sites = new int[demand.wholeTasks];
        for (int index = 0; index < demand.tasks.length; index++) {
            FlowTask task = demand.tasks[index];
            int site = preferred != null && router.canRunAt(task, preferred[index])
                    ? preferred[index]
                    : router.cheapestSite(task, true, POSITIVE_INFINITY);
            if (site == FlowRouter.NOWHERE) {
                return null;
            }
            if (task.whole()) {
                sites[index] = site;
            }
            for (Commodity member : task.members()) {
                start[member.input()] = router.column(demand, member, site);
                columns.add(start[member.input()]);
                market.load(start[member.input()]);
            }
        }
        return improve(start, sites);
    }

    /** Improves a flow that an earlier search found. */
    Flow resumed(Flow known) {
        known.parts().stream().map(Flow.Part::column).distinct().forEach(columns::add);
        return restart(largestColumns(known), known.sites());
    }

    /** The cheapest flow with other sites for the whole tasks. Null if one of them cannot get to its site. */
    @Nullable
    Flow moved(Flow known, int[] sites) {
        Column[] start = largestColumns(known);
        for (int index = 0; index < sites.length; index++) {
            for (Commodity member : demand.tasks[index].members()) {
                if (start[member.input()].site != sites[index]) {
                    Column column = router.columnAt(demand, member, sites[index]);
                    if (column == null) {
                        return null;
                    }
                    start[member.input()] = column;
                }
            }
        }
        return restart(start, sites);
    }

    private Flow restart(Column[] start, int[] sites) {
        keepColumnsFor(start, sites);
        market.unloadAll();
        for (Column column : start) {
            market.load(column);
        }
        return improve(start, sites);
    }

    /** Whether the last flow is the cheapest for its sites, to within the gap. Only then do its prices prove anything. */
    boolean converged() {
        return converged;
    }

    /** Whether the last flow's prices prove that no flow, at any sites, is under the {@link Ceiling}. */
    boolean allAreTooDear() {
        return tooDear;
    }

    /** The most that the splittable inputs of the last flow could still save. */
    double slack() {
        return slack;
    }

    private Column[] largestColumns(Flow flow) {
        Column[] largest = new Column[demand.commodities.length];
        double[] shares = new double[largest.length];
        for (Flow.Part part : flow.parts()) {
            if (part.share() > shares[part.column().input]) {
                shares[part.column().input] = part.share();
                largest[part.column().input] = part.column();
            }
        }
        return largest;
    }

    private void keepColumnsFor(Column[] start, int[] sites) {
        boolean[] whole = new boolean[start.length];
        for (int index = 0; index < sites.length; index++) {
            for (Commodity member : demand.tasks[index].members()) {
                whole[member.input()] = true;
            }
        }
        columns.removeIf(column ->
                column.equals(start[column.input]) || (whole[column.input] && column.site != start[column.input].site));
        for (Column column : columns) {
            column.share = 0;
            column.basic = false;
        }
        columns.addAll(List.of(start));
    }

    private Flow improve(Column[] start, int[] sites) {
        basis.start(start);
        double cost;
        double overCeiling;
        do {
            converged = basis.optimize(columns);
            cost = market.totalCost();
            overCeiling = market.fits() ? cost - ceiling : 0;
            tooDear = converged && overCeiling > 0 && Ceiling.cannotSave(overCeiling, demand, basis, router);
        } while (converged
                && !tooDear
                && addCheaperColumns(sites) > Math.max(GAP * cost, overCeiling)
                && basis.canImprove(columns));
        List<Flow.Part> parts = new ArrayList<>(start.length + 2);
        for (Column column : columns) {
            if (column.share > TRACE) {
                parts.add(new Flow.Part(column, column.share));
            }
        }
        return new Flow(parts, sites, cost, market.fits());
    }

    /** Returns what they would save if prices stood still, which no flow can beat. */
    private double addCheaperColumns(int[] sites) {
        router.refreshResultTree();
        double saving = 0;
        slack = 0;
        for (int index = 0; index < demand.tasks.length; index++) {
            FlowTask task = demand.tasks[index];
            for (Commodity member : task.members()) {
                double paid = basis.priceOf(member.input());
                double bound = paid * (1 - 10 * Basis.NOISE);
                int site = task.whole() ? sites[index] : router.cheapestSite(task, false, bound);
                double price = site == FlowRouter.NOWHERE ? bound : router.priceAt(member, site, bound);
                if (price < bound) {
                    columns.add(router.column(demand, member, site));
                    saving += paid - price;
                    slack += task.whole() ? 0 : paid - price;
                }
            }
        }
        return saving;
    }
}
