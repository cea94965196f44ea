package dev.tollgate.analysis.report;

import dev.tollgate.replay.ReplaySummary;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;

/** Which changes to try on a run, and which of them to recommend. */
final class Remedies {
    private static final int OBSTACLES_TRIED = 6;
    private static final double LEAST_BLAME_SHARE = 0.1;
    private static final int SHOWN = 3;

    /** A change that should not matter moves even many refusals by up to this share. */
    private static final double LEAST_GAIN = 0.03;

    /** To cure the only refusal is a gain too. */
    private static final double MOST_CHANCE = 0.5;

    /** A queue needs several times its wait to settle. */
    private static final double LEAST_SPAN_FOR_WAIT_S = 10 * Remedy.WAIT_S;

    /** For each obstacle, the smallest change first. */
    private final List<List<Remedy>> singles = new ArrayList<>();

    /** For obstacles that hide each other, such as a site and the link to it. */
    private final List<Remedy> together;

    private final boolean tooShortForWait;
    private final double leastGain;

    Remedies(ReportScenario now, Recording.Run run, double spanS) {
        run.obstacles().stream()
                .filter(obstacle -> obstacle.blame()
                        >= LEAST_BLAME_SHARE * run.obstacles().get(0).blame())
                .limit(OBSTACLES_TRIED)
                .map(obstacle -> Remedy.sizesFor(obstacle, now))
                .filter(sizes -> !sizes.isEmpty())
                .forEach(singles::add);
        together = singles.size() < 2
                ? List.of()
                : List.of(Remedy.together(singles.stream()
                        .map(sizes -> sizes.get(sizes.size() - 1))
                        .toList()));
        leastGain = Math.min(MOST_CHANCE, Math.max(LEAST_GAIN, run.chance()));
        boolean impatient = run.shortestWaitS() < Remedy.WAIT_S;
        tooShortForWait = impatient && spanS < LEAST_SPAN_FOR_WAIT_S;
        if (impatient && !tooShortForWait) {
            singles.add(List.of(Remedy.waiting()));
        }
    }

    List<Remedy> toTry() {
        List<Remedy> all = new ArrayList<>();
        singles.forEach(all::addAll);
        all.addAll(together);
        return all;
    }

    boolean tooShortForWait() {
        return tooShortForWait;
    }

    /** The best first. A larger change is recommended only if a smaller one gains less than half as much. */
    List<Report.Change> best(ReplaySummary before, Function<Remedy, ReplaySummary> after) {
        ToDoubleFunction<Remedy> gain =
                remedy -> before.refusedPercent() - after.apply(remedy).refusedPercent();
        double least = leastGain * before.refusedPercent();
        List<Remedy> best = new ArrayList<>();
        for (List<Remedy> sizes : singles) {
            double most = sizes.stream().mapToDouble(gain).max().orElseThrow();
            sizes.stream()
                    .filter(size -> gain.applyAsDouble(size) > least && gain.applyAsDouble(size) >= most / 2)
                    .findFirst()
                    .ifPresent(best::add);
        }
        if (best.isEmpty()) {
            together.stream().filter(all -> gain.applyAsDouble(all) > least).forEach(best::add);
        }
        return best.stream()
                .sorted(Comparator.comparingDouble(gain).reversed())
                .limit(SHOWN)
                .map(remedy -> new Report.Change(remedy.description(), after.apply(remedy)))
                .toList();
    }
}
