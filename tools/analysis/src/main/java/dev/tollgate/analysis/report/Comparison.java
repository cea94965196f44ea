package dev.tollgate.analysis.report;

import dev.tollgate.analysis.advice.Excerpt;
import dev.tollgate.analysis.bound.Bound;
import dev.tollgate.model.Estate;
import dev.tollgate.model.TraceLine;
import dev.tollgate.replay.ReplayObserver;
import dev.tollgate.replay.ReplaySummary;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Replays one trace in several scenarios, on all cores, and gathers what a report needs. */
public final class Comparison {
    private static final int REMEDIES_SHOWN = 3;

    /** Any change at all moves the refusals by about this share. */
    private static final double LEAST_GAIN = 0.01;

    private static final List<Double> ADMISSION_USD = List.of(0.1, 1.0, 10.0, 100.0, 1000.0);

    private final List<TraceLine> trace;
    private final Periods periods;
    private final Consumer<String> progress;

    public Comparison(List<TraceLine> trace, Consumer<String> progress) {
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
            String baseline,
            @Nullable Bound bound) {
        Recording.Run now = runs.get(0);
        double longestWaitS = subject.maxWaitS() != null
                ? subject.maxWaitS()
                : trace.stream()
                        .mapToDouble(line -> line.query().maxWaitS())
                        .max()
                        .orElse(0);
        List<Remedy> remedies = Remedy.candidates(subject, now.obstacles(), longestWaitS);
        List<Double> settings = priced ? ADMISSION_USD : List.of();
        Stream<Remedy> sweep = settings.stream()
                .map(usd -> new Remedy(
                        "admission_usd: " + usd,
                        subject.withTopology(subject.topology().withAdmissionUsd(usd))));
        Excerpt excerpt = new Excerpt(Estate.of(subject.topology()));
        trace.forEach(excerpt::add);
        List<TraceLine> slices = excerpt.lines();
        boolean whole = slices.size() == trace.size();
        Stream<Remedy> control =
                whole ? Stream.of() : Stream.of(new Remedy("no change, on slices of the trace", subject));
        List<ReplaySummary> summaries =
                Stream.of(sweep, remedies.stream(), control).flatMap(changes -> changes).toList().parallelStream()
                        .map(change -> replay(
                                change.description(), change.scenario(), whole ? trace : slices, ReplayObserver.NONE))
                        .toList();
        Report.Trial trial = whole
                ? new Report.Trial(now.summary(), periods.spanS())
                : new Report.Trial(summaries.get(summaries.size() - 1), excerpt.spanS());

        List<Report.Setting> tradeOff = new ArrayList<>();
        for (int index = 0; index < settings.size(); index++) {
            tradeOff.add(new Report.Setting(settings.get(index), summaries.get(index)));
        }
        List<Report.Change> changes = new ArrayList<>();
        for (int index = 0; index < remedies.size(); index++) {
            changes.add(new Report.Change(remedies.get(index).description(), summaries.get(settings.size() + index)));
        }
        List<Report.Change> best = changes.stream()
                .filter(change -> change.summary().refusedPercent()
                        < (1 - LEAST_GAIN) * trial.summary().refusedPercent())
                .sorted(Comparator.comparingDouble(change -> change.summary().refusedPercent()))
                .limit(REMEDIES_SHOWN)
                .toList();
        return new Report(title, periods, runs, baseline, trial, best, tradeOff, bound);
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
        progress.accept("%.3f%% refused: %s".formatted(summary.refusedPercent(), name));
        return summary;
    }
}
