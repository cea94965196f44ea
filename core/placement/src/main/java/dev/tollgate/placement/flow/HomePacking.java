package dev.tollgate.placement.flow;

import dev.tollgate.placement.AvailableCapacity;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Packs a query's tasks on to the sites that hold their data, by tabu search. Where many tasks have a choice of copies and
 * only just fit, this is bin packing, which prices and one or two moves at a time do not solve.
 */
final class HomePacking {
    private static final int MOST_MOVES = 4000;
    private static final int LONGEST_TABU = 10;

    private final FlowTask[] tasks;
    /** By task: the sites that hold all its data and may run it. */
    private final int[][] homes;

    private final int[] sites;
    /** By site: the millicores put there, less those that are free. */
    private final double[] excess;

    private HomePacking(FlowNetwork network, FlowDemand demand, AvailableCapacity room) {
        tasks = demand.tasks;
        homes = new int[tasks.length][];
        sites = new int[tasks.length];
        excess = new double[network.sites];
        Arrays.setAll(excess, site -> (double) -room.free(network.compute[site]));
        for (int index = 0; index < tasks.length; index++) {
            FlowTask task = tasks[index];
            homes[index] = Arrays.stream(task.members()[0].copies())
                    .filter(site -> task.mayRunAt(site)
                            && network.takesWork(site, room)
                            && room.reachable(network.compute[site])
                            && Arrays.stream(task.members()).allMatch(member -> holds(member, site)))
                    .toArray();
            sites[index] = homes[index].length == 0 ? FlowRouter.NOWHERE : homes[index][0];
            if (sites[index] != FlowRouter.NOWHERE) {
                excess[sites[index]] += task.millicores();
            }
        }
    }

    /** Whether the flow overflows or moves an input that is not joined, and some unsplittable work has a choice of copies. */
    static boolean mayBeat(FlowDemand demand, Flow flow) {
        boolean choice = false;
        for (int index = 0; index < demand.wholeTasks; index++) {
            choice |= demand.tasks[index].members()[0].copies().length > 1;
        }
        boolean strays = !flow.fits();
        for (int index = 0; choice && index < flow.parts().size(); index++) {
            Column column = flow.parts().get(index).column();
            strays |= column.routeLinks > 0
                    && demand.query.inputs().get(column.input).group() == null;
        }
        return choice && strays && demand.tasks.length > 1;
    }

    /** A site for each task, which is {@link FlowRouter#NOWHERE} for one that has no home. Null if no packing was found. */
    static int @Nullable [] find(FlowNetwork network, FlowDemand demand, AvailableCapacity room) {
        return new HomePacking(network, demand, room).search();
    }

    private int @Nullable [] search() {
        SplittableRandom random = new SplittableRandom(0);
        int[] tabuUntil = new int[tasks.length];
        int moves = Math.min(MOST_MOVES, 2 * tasks.length * tasks.length);
        for (int move = 0; move < moves; move++) {
            boolean overflows = false;
            double least = Double.POSITIVE_INFINITY;
            int mover = -1;
            int target = -1;
            for (int task = 0; task < tasks.length; task++) {
                if (sites[task] == FlowRouter.NOWHERE || excess[sites[task]] <= 0) {
                    continue;
                }
                overflows = true;
                for (int home : homes[task]) {
                    double change = changeInOverflow(task, home) * (1 + random.nextDouble());
                    if (home != sites[task] && tabuUntil[task] <= move && change < least) {
                        least = change;
                        mover = task;
                        target = home;
                    }
                }
            }
            if (!overflows) {
                return sites;
            }
            if (mover >= 0) {
                excess[sites[mover]] -= tasks[mover].millicores();
                excess[target] += tasks[mover].millicores();
                sites[mover] = target;
                tabuUntil[mover] = move + 2 + random.nextInt(LONGEST_TABU);
            }
        }
        return null;
    }

    private double changeInOverflow(int task, int to) {
        double size = tasks[task].millicores();
        return Math.max(0, excess[to] + size) - Math.max(0, excess[to]) - Math.min(size, excess[sites[task]]);
    }

    private static boolean holds(Commodity input, int site) {
        return Arrays.stream(input.copies()).anyMatch(copy -> copy == site);
    }
}
