package dev.tollgate.placement.flow;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Lower bounds on what each choice of sites for the whole tasks would cost. The prices of every solved flow give one
 * (Benders' cuts), so choices that share a bottleneck are ruled out together.
 */
final class CapacityCuts {
    /**
     * No choice costs less than the base plus the prices of its sites.
     *
     * @param prices by task and place in the scope
     * @param leastFrom by task: the least that it and the later ones can add
     */
    private record Cut(double base, double[][] prices, double[] leastFrom) {}

    private final Effort effort;
    private final Scope scope;
    private final int tasks;
    private final List<Cut> cuts = new ArrayList<>();
    private final List<int[]> tried = new ArrayList<>();

    private int[] origin = {};
    private final int[] choice;
    /** By task and cut: the bound so far. */
    private double[][] sums = {};

    private double target;
    private long stopAt;
    private int @Nullable [] best;

    CapacityCuts(int tasks, Scope scope, Effort effort) {
        this.scope = scope;
        this.tasks = tasks;
        this.effort = effort;
        choice = new int[tasks];
    }

    void add(double base, double[][] prices) {
        double[] leastFrom = new double[tasks + 1];
        for (int task = tasks - 1; task >= 0; task--) {
            double least = Double.POSITIVE_INFINITY;
            for (double price : prices[task]) {
                least = price < least ? price : least;
            }
            leastFrom[task] = leastFrom[task + 1] + least;
        }
        cuts.add(new Cut(base, prices, leastFrom));
    }

    void exclude(int[] sites) {
        tried.add(sites);
    }

    /** The greatest of the bounds on one choice. */
    double bound(int[] sites) {
        double greatest = Double.NEGATIVE_INFINITY;
        for (Cut cut : cuts) {
            double sum = cut.base;
            for (int task = 0; task < tasks; task++) {
                sum += cut.prices[task][scope.placeOf(sites[task])];
            }
            greatest = Math.max(greatest, sum);
        }
        return greatest;
    }

    /** The untried choice with the lowest bound under the target, among those that move at most so many tasks. */
    int @Nullable [] mostPromising(int[] from, int moves, double under, long steps) {
        origin = from;
        target = under;
        stopAt = effort.left() - steps;
        best = null;
        sums = new double[tasks + 1][cuts.size()];
        for (int cut = 0; cut < cuts.size(); cut++) {
            sums[0][cut] = cuts.get(cut).base;
        }
        choose(0, moves);
        return best;
    }

    /** Whether the last search saw every choice. */
    boolean wasExhaustive() {
        return effort.left() > stopAt;
    }

    private void choose(int task, int moves) {
        if (task == tasks) {
            consider();
            return;
        }
        if (canStayUnderTarget(task, origin[task])) {
            choose(task + 1, moves);
        }
        for (int place = 0; moves > 0 && place < scope.size() && wasExhaustive(); place++) {
            int site = scope.siteAt(place);
            if (site != origin[task] && canStayUnderTarget(task, site)) {
                choose(task + 1, moves - 1);
            }
        }
    }

    private boolean canStayUnderTarget(int task, int site) {
        choice[task] = site;
        for (int index = 0; index < cuts.size(); index++) {
            effort.spend(1);
            Cut cut = cuts.get(index);
            double sum = sums[task][index] + cut.prices[task][scope.placeOf(site)];
            if (sum + cut.leastFrom[task + 1] >= target) {
                return false;
            }
            sums[task + 1][index] = sum;
        }
        return true;
    }

    private void consider() {
        for (int[] sites : tried) {
            if (Arrays.equals(sites, choice)) {
                return;
            }
        }
        best = choice.clone();
        target = Double.NEGATIVE_INFINITY;
        for (double sum : sums[tasks]) {
            target = Math.max(target, sum);
        }
    }
}
