package dev.tollgate.analysis.report;

import static java.util.Objects.requireNonNull;

import dev.tollgate.analysis.advice.Arrivals;
import dev.tollgate.analysis.billing.Bills;
import dev.tollgate.analysis.billing.Totals;
import dev.tollgate.analysis.bound.Bound;
import dev.tollgate.model.Estate;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.TraceLine;
import dev.tollgate.replay.ReplayObserver;
import dev.tollgate.replay.ReplaySummary;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Replays one trace in several scenarios, on all cores, and gathers what a report needs. */
public final class Comparison {
    private static final List<Double> ADMISSION_USD = List.of(0.1, 1.0, 10.0, 100.0, 1000.0);

    private static final int MOST_WIDENINGS = 3;

    private record Tried(Report.Trial trial, List<Obstacle> left) {}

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
     * Replays changes to the first run's scenario, to find those that help it most. Each is replayed as {@link #record} would.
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
        Double tracesPerMonth = tracesPerMonth(runs);
        Remedies remedies = new Remedies(subject, now, totals(now, tracesPerMonth), periods.spanS(), tracesPerMonth);
        Map<Double, Remedy> settings = new TreeMap<>();
        for (double usd : priced ? ADMISSION_USD : List.<Double>of()) {
            settings.put(
                    usd,
                    new Remedy(
                            "admission_usd: " + usd,
                            old -> old.withTopology(old.topology().withAdmissionUsd(usd))));
        }
        List<Remedy> all = new ArrayList<>(remedies.toTry());
        all.addAll(settings.values());
        // A slice of a trace has other bursts and other large transfers than the whole, so its bill can differ in sign.
        Function<Remedy, Tried> replay = change -> {
            Recording.Run run = record(change.description(), change.edit().apply(subject), ReplayObserver.NONE);
            Totals totals = totals(run, tracesPerMonth);
            return new Tried(
                    new Report.Trial(run.summary(), totals, run.afterEndPercent()),
                    Remedies.withOverruns(run.obstacles(), totals, tracesPerMonth));
        };
        Map<Remedy, Tried> trials =
                new HashMap<>(all.parallelStream().collect(Collectors.toMap(change -> change, replay)));
        Remedy widest = remedies.widest();
        for (int round = 0; widest != null; round++) {
            Tried tried = trials.computeIfAbsent(widest, replay);
            widest = round < MOST_WIDENINGS ? remedies.widenedFor(tried.left()) : null;
        }
        Function<Remedy, Report.Trial> after =
                change -> requireNonNull(trials.get(change)).trial();
        Report.Changes changes = new Report.Changes(
                remedies.best(after),
                remedies.toTry().stream().map(Remedy::description).toList(),
                remedies.tooShortForWait(),
                remedies.tooShortForBudget());
        List<Report.Setting> tradeOff = settings.entrySet().stream()
                .map(setting -> new Report.Setting(
                        setting.getKey(), after.apply(setting.getValue()).totals()))
                .toList();
        List<Totals> totals =
                runs.stream().map(run -> totals(run, tracesPerMonth)).toList();
        List<Recording.Run> shown = new ArrayList<>(runs);
        shown.set(0, now.withMore(remedies.hidden()));
        return new Report(title, periods, tracesPerMonth, shown, totals, baseline, changes, tradeOff, bound);
    }

    /** Those of a month, or of the trace if {@code tracesPerMonth} is null. */
    public Totals totals(Recording.Run run, @Nullable Double tracesPerMonth) {
        return tracesPerMonth == null
                ? Bills.overTrace(run.summary(), periods.spanS(), run.upkeepUsdPerDay())
                : run.bills().overMonth(run.summary(), tracesPerMonth, run.upkeepUsdPerDay());
    }

    /**
     * By what to multiply the runs' bills to get those of 30 days. Null if the trace cannot bear that: it covers less
     * than a day, or one transfer or one pause is a large part of it.
     */
    public @Nullable Double tracesPerMonth(List<Recording.Run> runs) {
        Arrivals arrivals = new Arrivals();
        trace.forEach(line -> arrivals.add(line.atS()));
        double usd =
                runs.stream().mapToDouble(run -> run.summary().paidUsd()).max().orElseThrow();
        double largestUsd =
                runs.stream().mapToDouble(Recording.Run::largestUsd).max().orElseThrow();
        if (!arrivals.bearAMonth(usd, largestUsd)) {
            return null;
        }
        return Bills.MONTH_S / (periods.spanS() + arrivals.missingPauseS());
    }

    public Periods periods() {
        return periods;
    }

    private Recording.Run record(String name, ReportScenario scenario, ReplayObserver also) {
        Recording recording = new Recording(Estate.of(scenario.topology()), periods, also);
        ReplaySummary summary = scenario.replay(trace, recording);
        progress.accept("%.3f%% of the value %s: %s".formatted(summary.missedPercent(), summary.missWord(), name));
        return recording.finish(name, summary, scenario.upkeepUsdPerDay());
    }
}
