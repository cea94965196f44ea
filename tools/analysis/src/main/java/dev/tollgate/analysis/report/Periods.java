package dev.tollgate.analysis.report;

import dev.tollgate.model.TraceLine;
import java.util.List;

/** The stretches of a trace's time that each become one point of a plot. */
public record Periods(double startS, double lengthS, int count, double spanS) {
    private static final int MOST = 120;

    /** The trace is in order of time. */
    public static Periods of(List<TraceLine> trace) {
        double startS = trace.isEmpty() ? 0 : trace.get(0).atS();
        double spanS = trace.isEmpty() ? 0 : trace.get(trace.size() - 1).atS() - startS;
        double lengthS = Math.max(1, Math.ceil(spanS / MOST));
        return new Periods(startS, lengthS, Math.max(1, (int) Math.ceil(spanS / lengthS)), spanS);
    }

    int indexOf(double atS) {
        return Math.max(0, Math.min(count - 1, (int) ((atS - startS) / lengthS)));
    }

    boolean covers(double atS) {
        return atS >= startS && atS <= startS + count * lengthS;
    }
}
