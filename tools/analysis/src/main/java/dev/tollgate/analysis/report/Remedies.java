package dev.tollgate.analysis.report;

import dev.tollgate.analysis.advice.Advice;
import dev.tollgate.analysis.billing.Totals;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Which changes to try on a run, and which of them to recommend. */
final class Remedies {
    private static final int OBSTACLES_TRIED = 6;
    private static final double LEAST_BLAME_SHARE = 0.05;
    private static final int SHOWN = 3;

    /** A change that should not matter moves even many refusals by up to this share. */
    private static final double LEAST_GAIN = 0.03;

    /** To cure the only refusal is a gain too. */
    private static final double MOST_CHANCE = 0.5;

    /** A queue needs several times its wait to settle. */
    private static final double LEAST_SPAN_FOR_WAIT_S = 10 * Remedy.WAIT_S;

    /** Sizes of one change, the smallest first, and the kind of obstacle that it is aimed at. */
    private record Sizes(Obstacle.@Nullable Kind obstacle, List<Remedy> remedies) {}

    private final List<Sizes> singles = new ArrayList<>();

    /** For obstacles that hide each other, such as a site and the link to it. */
    private final List<Remedy> together;

    private final List<Remedy> largest = new ArrayList<>();
    private final List<Remedy> widened = new ArrayList<>();
    private final boolean sizesBudgets;
    private final ReportScenario now;
    private final List<Obstacle> known;
    private final List<Obstacle> hidden = new ArrayList<>();
    private final double afterEndPercent;
    private final boolean tooShortForWait;
    private final boolean tooShortForBudget;
    private final double refusedPercent;
    private final double leastGain;

    Remedies(ReportScenario now, Recording.Run run, Totals totals, double spanS, @Nullable Double tracesPerMonth) {
        List<Obstacle> obstacles = withOverruns(run.obstacles(), totals, tracesPerMonth);
        // A budget that lasted such a trace would run out soon after it.
        sizesBudgets = spanS >= Advice.WHOLE_DAY_S;
        tooShortForBudget = !sizesBudgets
                && obstacles.stream().anyMatch(obstacle -> obstacle.kind().isBudget());
        obstacles.stream()
                .filter(obstacle -> !(tooShortForBudget && obstacle.kind().isBudget()))
                .filter(obstacle ->
                        obstacle.blame() >= LEAST_BLAME_SHARE * obstacles.get(0).blame())
                .limit(OBSTACLES_TRIED)
                .map(obstacle -> new Sizes(obstacle.kind(), Remedy.sizesFor(obstacle, now)))
                .filter(sizes -> !sizes.remedies().isEmpty())
                .forEach(singles::add);
        singles.forEach(
                sizes -> largest.add(sizes.remedies().get(sizes.remedies().size() - 1)));
        together = largest.size() < 2 ? List.of() : List.of(Remedy.together(List.copyOf(largest)));
        this.now = now;
        known = obstacles;
        afterEndPercent = run.afterEndPercent();
        refusedPercent = totals.refusedPercent();
        leastGain = Math.min(MOST_CHANCE, Math.max(LEAST_GAIN, run.chance()));
        boolean impatient = run.shortestWaitS() < Remedy.WAIT_S;
        tooShortForWait = impatient && spanS < LEAST_SPAN_FOR_WAIT_S;
        if (impatient && !tooShortForWait) {
            singles.add(new Sizes(null, List.of(Remedy.waiting())));
        }
    }

    List<Remedy> toTry() {
        List<Remedy> all = new ArrayList<>();
        singles.forEach(sizes -> all.addAll(sizes.remedies()));
        all.addAll(together);
        all.addAll(widened);
        return all;
    }

    /** Of those to try, the one that removes every obstacle. Null if there is none. */
    @Nullable
    Remedy widest() {
        return Stream.concat(together.stream(), largest.stream()).findFirst().orElse(null);
    }

    /**
     * A rejection names only the first limit that a query meets. This takes the obstacles that the widest change left, and
     * returns a wider one if any of them was hidden before.
     */
    @Nullable
    Remedy widenedFor(List<Obstacle> left) {
        int before = largest.size();
        for (Obstacle one : left) {
            if ((one.refusesAlone() || one.kind().isBudget())
                    && Stream.concat(known.stream(), hidden.stream()).noneMatch(one::isSameAs)
                    && hidden.size() < OBSTACLES_TRIED) {
                hidden.add(one);
                if (sizesBudgets || !one.kind().isBudget()) {
                    Remedy.sizesFor(one, now).stream()
                            .reduce((smaller, larger) -> larger)
                            .ifPresent(largest::add);
                }
            }
        }
        if (largest.size() == before) {
            return null;
        }
        Remedy wider = Remedy.together(List.copyOf(largest));
        widened.add(wider);
        return wider;
    }

    List<Obstacle> hidden() {
        return hidden;
    }

    boolean tooShortForBudget() {
        return tooShortForBudget;
    }

    boolean tooShortForWait() {
        return tooShortForWait;
    }

    /** The best first. Each obstacle is ranked by its best trial, so that a modest step cannot hide a cure. */
    List<Report.Change> best(Function<Remedy, Report.Trial> after) {
        List<Report.Change> best = new ArrayList<>();
        singles.forEach(sizes -> bestOf(sizes, after).ifPresent(best::add));
        if (best.isEmpty()) {
            bestOf(new Sizes(null, together), after).ifPresent(best::add);
        }
        double mostGain =
                best.stream().mapToDouble(change -> gain(change.trial())).max().orElse(0);
        bestOf(new Sizes(null, widened), after)
                .filter(change -> gain(change.trial()) > mostGain)
                .ifPresent(best::add);
        return best.stream()
                .sorted(Comparator.<Report.Change>comparingDouble(change -> -gain(change.trial()))
                        .thenComparingDouble(change -> change.trial().totals().usd()))
                .limit(SHOWN)
                .toList();
    }

    /** The smallest size that does as well as any, with a smaller step if one gains half as much. */
    private Optional<Report.Change> bestOf(Sizes sizes, Function<Remedy, Report.Trial> after) {
        double most = sizes.remedies().stream()
                .map(after)
                .mapToDouble(this::gain)
                .max()
                .orElse(0);
        Report.Change step = null;
        for (Remedy size : sizes.remedies()) {
            Report.Trial trial = after.apply(size);
            if (gain(trial) > leastGain * refusedPercent && gain(trial) >= most / 2) {
                step = new Report.Change(size.description(), sizes.obstacle(), trial, step);
                if (gain(trial) >= most) {
                    break;
                }
            }
        }
        return Optional.ofNullable(step);
    }

    /** A longer wait lets more in once the traffic has stopped, which is no gain. */
    private double gain(Report.Trial trial) {
        return refusedPercent
                - trial.totals().refusedPercent()
                - Math.max(0, trial.afterEndPercent() - afterEndPercent);
    }

    /** The trace's obstacles, and the budgets that would run out only later in the month. The worst first. */
    static List<Obstacle> withOverruns(List<Obstacle> met, Totals totals, @Nullable Double tracesPerMonth) {
        double months = tracesPerMonth == null ? 1 : Math.max(1, tracesPerMonth);
        Map<List<?>, Obstacle> all = new LinkedHashMap<>();
        for (Obstacle one : met) {
            Obstacle lasting = one.kind() == Obstacle.Kind.MONTHLY_BUDGET ? one.wanting(months * one.wanted()) : one;
            all.put(List.of(one.kind(), one.name()), lasting);
        }
        for (Totals.Overrun overrun : totals.overruns()) {
            Obstacle one = Obstacle.of(overrun);
            all.merge(List.of(one.kind(), one.name()), one, Obstacle::plus);
        }
        return all.values().stream()
                .sorted(Comparator.comparingDouble(Obstacle::blame).reversed())
                .toList();
    }
}
