package dev.tollgate.analysis.report;

import dev.tollgate.model.TraceLine;
import java.util.List;

/**
 * The equal stretches of a trace's time that each become one point of a plot.
 *
 * @param spanS from the first arrival to the last
 * @param originS the Unix time at which the trace's time was 0
 */
public record Periods(double startS, double lengthS, int count, double spanS, double originS) {
    private static final int MOST = 120;

    /** The trace is in order of time, and not empty. */
    public static Periods of(List<TraceLine> trace) {
        TraceLine first = trace.get(0);
        double spanS = trace.get(trace.size() - 1).atS() - first.atS();
        int count = (int) Math.max(1, Math.min(MOST, spanS));
        return new Periods(first.atS(), Math.max(1, spanS / count), count, spanS, first.originS());
    }

    /** For how much of a period, from 0 to 1, something lasts. */
    double shareOf(int period, double fromS, double untilS) {
        double beginS = startS + period * lengthS;
        return Math.max(0, Math.min(untilS, beginS + lengthS) - Math.max(fromS, beginS)) / lengthS;
    }

    int indexOf(double atS) {
        return Math.max(0, Math.min(count - 1, (int) ((atS - startS) / lengthS)));
    }

    boolean covers(double atS) {
        return atS >= startS && atS <= startS + count * lengthS;
    }
}
