package dev.tollgate.testbed.bench;

import dev.tollgate.testbed.load.LoadReport;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What came of a trial.
 *
 * @param figures by name, with the unit at the name's end
 * @param faults what makes the figures worthless. A missed target is no fault.
 * @param load null for a closed loop
 */
public record BenchReport(
        String row,
        long seed,
        Map<String, Double> figures,
        List<String> faults,
        @Nullable LoadReport load) {
    private static final double LEAST_ADMITTED_PERCENT = 80;

    static BenchReport of(Trial trial, LoadReport load) {
        LoadReport.Timed timed = load.timed();
        double admittedPercent = 100.0 * timed.admitted() / Math.max(1, timed.decisions());
        Map<String, Double> figures = new LinkedHashMap<>();
        figures.put(
                trial.burst > 0 ? "decisions" : "decisions_per_s",
                trial.burst > 0 ? timed.decisions() : timed.decisionsPerS());
        figures.put("p50_ms", load.waitMs().p50());
        figures.put("p99_ms", load.waitMs().p99());
        figures.put("max_ms", load.waitMs().max());
        figures.put("from_send_p50_ms", load.waitFromSendMs().p50());
        figures.put("from_send_p99_ms", load.waitFromSendMs().p99());
        figures.put("late_p99_ms", load.lateMs().p99());
        figures.put("admitted_percent", admittedPercent);
        if (timed.busy() > 0) {
            figures.put("busy_per_s", timed.busy() / trial.seconds);
            figures.put("busy_p50_ms", timed.busyMs().p50());
            figures.put("busy_p99_ms", timed.busyMs().p99());
        }
        return new BenchReport(trial.row.toString(), trial.seed, figures, faults(trial, load, admittedPercent), load);
    }

    private static List<String> faults(Trial trial, LoadReport load, double admittedPercent) {
        List<String> faults = new ArrayList<>();
        if (!load.passed()) {
            faults.add(load.audit().passed() ? "calls failed" : "the audit failed");
        }
        if (load.leasesLost() > 0) {
            faults.add(load.leasesLost() + " leases were lost");
        }
        // A burst is larger than the estate, as storms are, and a refill cuts a site off.
        if (trial.burst == 0 && trial.row != Row.REFILL && admittedPercent < LEAST_ADMITTED_PERCENT) {
            faults.add("too few were admitted");
        }
        return faults;
    }

    public String line() {
        return "%s seed=%d %s %s"
                .formatted(
                        row,
                        seed,
                        figures.entrySet().stream()
                                .map(figure ->
                                        String.format(Locale.ROOT, "%s=%.2f", figure.getKey(), figure.getValue()))
                                .collect(Collectors.joining(" ")),
                        faults.isEmpty() ? "valid" : "INVALID: " + String.join("; ", faults));
    }
}
