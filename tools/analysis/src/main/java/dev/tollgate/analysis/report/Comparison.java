package dev.tollgate.analysis.report;

import static java.util.Objects.requireNonNull;

import dev.tollgate.analysis.advice.Advice;
import dev.tollgate.analysis.advice.Arrivals;
import dev.tollgate.analysis.advice.Excerpt;
import dev.tollgate.analysis.bound.Bound;
import dev.tollgate.model.Estate;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.TraceLine;
import dev.tollgate.replay.ReplayObserver;
import dev.tollgate.replay.ReplaySummary;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Replays one trace in several scenarios, on all cores, and gathers what a report needs. */
public final class Comparison {
    /** One query's bill, or one gap between arrivals, that is more of the whole than this says too much about it. */
    private static final double MOST_OF_ONE = 0.1;

    private static final double MONTH_S = 30 * 86_400;

    private static final List<Double> ADMISSION_USD = List.of(0.1, 1.0, 10.0, 100.0, 1000.0);

    private final List<TraceLine> trace;
    private final Periods periods;
    private final Consumer<String> progress;

    public Comparison(List<TraceLine> trace, Consumer<String> progress) {
        if (trace.isEmpty()) {
            throw new InvalidInputException("--trace", "has no queries.");
        }
        this.trace = trace;
        this.progress = progress;
        periods = Periods.of(trace);
    }

    /** By name, in the map's order. Only the first is observed. */
    public List<Recording.Run> record(Map<String, ReportScenario> scenarios, ReplayObserver observer) {
        progress.accept("Replaying: " + String.join(", ", scenarios.keySet()));
        String first = scenarios.keySet().iterator().next();
        return List.copyOf(scenarios.entrySet()).parallelStream()
                .map(one -> record(
                        one.getKey(), one.getValue(), one.getKey().equals(first) ? observer : ReplayObserver.NONE))
                .toList();
    }

    /**
     * Replays changes to the first run's scenario, to find those that help it most. Of a long trace it uses slices.
     *
     * @param priced whether its policy heeds {@code admission_usd}
     */
    public Report report(
            String title,
            ReportScenario subject,
            boolean priced,
            List<Recording.Run> runs,
            @Nullable String baseline,
            @Nullable Bound bound) {
        Recording.Run now = runs.get(0);
        Excerpt excerpt = new Excerpt(Estate.of(subject.topology()));
        trace.forEach(excerpt::add);
        List<TraceLine> slices = excerpt.lines();
        boolean whole = slices.size() == trace.size();
        Remedies remedies = new Remedies(subject, now, periods.spanS());
        Map<Double, Remedy> settings = new TreeMap<>();
        for (double usd : priced ? ADMISSION_USD : List.<Double>of()) {
            settings.put(
                    usd,
                    new Remedy(
                            "admission_usd: " + usd,
                            old -> old.withTopology(old.topology().withAdmissionUsd(usd))));
        }
        Remedy control = new Remedy("no change, on slices of the trace", old -> old);
        List<Remedy> all = new ArrayList<>(remedies.toTry());
        all.addAll(settings.values());
        all.addAll(whole ? List.of() : List.of(control));
        Map<Remedy, ReplaySummary> results = all.parallelStream()
                .collect(Collectors.toMap(
                        change -> change,
                        change -> replay(
                                change.description(),
                                change.edit().apply(subject),
                                whole ? trace : slices,
                                ReplayObserver.NONE)));
        Function<Remedy, ReplaySummary> after = change -> requireNonNull(results.get(change));
        Report.Trial trial = whole
                ? new Report.Trial(now.summary(), 1)
                : new Report.Trial(after.apply(control), excerpt.spanS() / Math.max(1, periods.spanS()));
        Report.Changes changes = new Report.Changes(
                remedies.best(trial.summary(), after),
                remedies.toTry().stream().map(Remedy::description).toList(),
                remedies.tooShortForWait());
        List<Report.Setting> tradeOff = settings.entrySet().stream()
                .map(setting -> new Report.Setting(setting.getKey(), after.apply(setting.getValue())))
                .toList();
        return new Report(title, periods, tracesPerMonth(runs), runs, baseline, trial, changes, tradeOff, bound);
    }

    /**
     * By what to multiply the runs' bills to get those of 30 days. Null if the trace cannot bear that: it covers less
     * than a day, or one transfer or one pause is a large part of it.
     */
    public @Nullable Double tracesPerMonth(List<Recording.Run> runs) {
        Arrivals arrivals = new Arrivals();
        trace.forEach(line -> arrivals.add(line.atS()));
        double usd = runs.stream().mapToDouble(run -> run.summary().usd()).max().orElseThrow();
        if (periods.spanS() < Advice.WHOLE_DAY_S
                || arrivals.longestPauseS() > MOST_OF_ONE * periods.spanS()
                || runs.stream().anyMatch(run -> run.largestUsd() > MOST_OF_ONE * usd)) {
            return null;
        }
        return MONTH_S / (periods.spanS() + arrivals.missingPauseS());
    }

    public Periods periods() {
        return periods;
    }

    private Recording.Run record(String name, ReportScenario scenario, ReplayObserver also) {
        Recording recording = new Recording(Estate.of(scenario.topology()), periods, also);
        return recording.finish(name, replay(name, scenario, trace, recording), scenario.upkeepUsdPerDay());
    }

    private ReplaySummary replay(String name, ReportScenario scenario, List<TraceLine> lines, ReplayObserver observer) {
        ReplaySummary summary = scenario.replay(lines, observer);
        progress.accept("%.3f%% of the value refused: %s".formatted(summary.refusedPercent(), name));
        return summary;
    }
}
