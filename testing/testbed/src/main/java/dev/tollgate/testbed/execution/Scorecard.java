package dev.tollgate.testbed.execution;

import dev.tollgate.model.Placement;
import dev.tollgate.testbed.load.ExecutionReport;
import java.util.Map;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;

/** How the queries fared, against their running times on an idle estate. */
final class Scorecard {
    private final double scale;
    private final Histogram slowdownsPerMille = new Histogram(3);
    private final Map<String, Long> failures = new TreeMap<>();
    private final Map<String, Double> plannedBytes = new TreeMap<>();
    private long onTime;
    private long late;
    private long cutShort;
    private long wholeBytes;
    private long wholeStreams;
    private long wrongStreams;

    Scorecard(double scale) {
        this.scale = scale;
    }

    void finished(double tookS, double idleS, boolean overdue) {
        slowdownsPerMille.recordValue(Math.round(1000 * tookS / Math.max(idleS, 0.001)));
        if (overdue) {
            late++;
        } else {
            onTime++;
        }
    }

    void stopped(double ranS, double idleS, boolean overdue) {
        if (overdue) {
            finished(ranS, idleS, true);
        } else {
            cutShort++;
        }
    }

    void failed(String cause) {
        failures.merge(cause, 1L, Long::sum);
    }

    void fault(Receipts.Fault fault) {
        wrongStreams += fault == Receipts.Fault.SHORT ? 0 : 1;
    }

    /** The plan is read from the placement, and so does not share a mistake with the streams. */
    void moved(Placement.Reserved needs, double seconds, Receipts receipts) {
        needs.kbps().forEach((link, kbps) -> plannedBytes.merge(link, kbps * 125 * seconds / scale, Double::sum));
        wholeBytes += receipts.wholeBytes();
        wholeStreams += receipts.wholeStreams();
    }

    ExecutionReport report(LinkMeter meter) {
        long judged = onTime
                + late
                + failures.values().stream().mapToLong(Long::longValue).sum();
        return new ExecutionReport(
                scale,
                judged + cutShort,
                onTime,
                late,
                new TreeMap<>(failures),
                cutShort,
                100.0 * onTime / Math.max(1, judged),
                new ExecutionReport.Slowdown(
                        slowdownsPerMille.getMean() / 1000, slowdown(50), slowdown(99), slowdown(100)),
                wholeBytes,
                wholeStreams,
                wrongStreams,
                meter.against(plannedBytes));
    }

    private double slowdown(double percentile) {
        return slowdownsPerMille.getValueAtPercentile(percentile) / 1e3;
    }
}
