package dev.tollgate.replay;

import dev.tollgate.model.Decision;
import dev.tollgate.model.TraceLine;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;

/** Adds decisions up to a {@link ReplaySummary}. */
final class ReplayTally {
    private record Row(boolean admitted, double value, double work, double waitS) {}

    private final List<Row> rows = new ArrayList<>();
    private final Map<String, Long> reasons = new TreeMap<>();
    private double usd;
    private long leasesLost;
    private long interrupted;
    private long fromLostSites;

    void add(TraceLine line, Decision decision, double atS) {
        if (decision instanceof Decision.Admission admission) {
            usd += admission.placement().usd();
        } else if (decision instanceof Decision.Rejection rejection) {
            reasons.merge(rejection.reason(), 1L, Long::sum);
        }
        double work = line.query().cores() * line.runsS();
        rows.add(new Row(decision instanceof Decision.Admission, line.query().value(), work, atS - line.atS()));
    }

    void addLostLease() {
        leasesLost++;
    }

    void addInterrupted() {
        interrupted++;
    }

    void addFromLostSite() {
        fromLostSites++;
    }

    ReplaySummary summary() {
        List<Row> largest = rows.stream()
                .sorted(Comparator.comparingDouble(Row::work).reversed())
                .limit(Math.max(1, rows.size() / 100))
                .toList();
        double[] waits = rows.stream().mapToDouble(Row::waitS).sorted().toArray();
        DoubleSummaryStatistics delays = Arrays.stream(waits)
                .filter(waitS -> waitS > ReplaySummary.PROMPT_S)
                .summaryStatistics();
        return new ReplaySummary(
                rows.size(),
                rows.stream().filter(Row::admitted).count(),
                100 - admittedPercent(rows, Row::value),
                admittedPercent(rows, Row::work),
                admittedPercent(largest, row -> 1),
                usd,
                quantile(waits, 0.5),
                quantile(waits, 0.99),
                delays.getCount(),
                delays.getAverage(),
                reasons,
                leasesLost,
                interrupted,
                fromLostSites);
    }

    private static double admittedPercent(List<Row> rows, ToDoubleFunction<Row> weight) {
        double total = rows.stream().mapToDouble(weight).sum();
        double admitted =
                rows.stream().filter(Row::admitted).mapToDouble(weight).sum();
        return total == 0 ? 100 : 100 * (admitted / total);
    }

    private static double quantile(double[] sorted, double share) {
        return sorted.length == 0 ? 0 : sorted[(int) (share * sorted.length)];
    }
}
