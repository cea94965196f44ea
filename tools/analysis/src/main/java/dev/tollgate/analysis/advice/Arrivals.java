package dev.tollgate.analysis.advice;

import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.stream.IntStream;

/** The rhythm of a trace's arrivals, which tells for how long the trace stands. */
public final class Arrivals {
    private static final double DAY_S = 86_400;

    /** A longer pause is taken for a weekend. */
    private static final double LONGEST_NIGHT_S = 1.25 * DAY_S;

    private static final double DRIFT_S = DAY_S / 4;

    /** A shorter pause is under a hundredth of a day. */
    private static final double LEAST_PAUSE_S = 600;

    /** One query's bill, or one gap between arrivals, that is more of the whole than this says too much about it. */
    private static final double MOST_OF_ONE = 0.1;

    /** Bursts whose lengths are within this factor have a rhythm. */
    private static final double STEADY = 1.25;

    private record Pause(double fromS, double toS) {
        double seconds() {
            return toS - fromS;
        }
    }

    private final List<Pause> pauses = new ArrayList<>();
    private double firstS = Double.NaN;
    private double lastS;
    private double longestPauseS;

    /** They come in order of time. */
    public void add(double atS) {
        if (Double.isNaN(firstS)) {
            firstS = atS;
        } else {
            longestPauseS = Math.max(longestPauseS, atS - lastS);
            if (atS - lastS >= LEAST_PAUSE_S) {
                pauses.add(new Pause(lastS, atS));
            }
        }
        lastS = atS;
    }

    /** Whether a bill can be scaled to a month: they cover a day, and no one pause or query's bill is a large part. */
    public boolean bearAMonth(double usd, double largestUsd) {
        double spanS = lastS - firstS;
        return spanS >= Advice.WHOLE_DAY_S && longestPauseS <= MOST_OF_ONE * spanS && largestUsd <= MOST_OF_ONE * usd;
    }

    /**
     * The pause before the same traffic would begin again. Seven nights' jobs span six days, and stand for seven. But a
     * trace that begins or ends in mid-traffic holds all its pauses, and less than a day shows no cycle.
     */
    public double missingPauseS() {
        if (lastS - firstS < Advice.WHOLE_DAY_S) {
            return 0;
        }
        return pauses.stream()
                .filter(pause -> offS(pause) <= Math.min(DRIFT_S, pause.seconds() / 4))
                .mapToDouble(Pause::seconds)
                .max()
                .orElseGet(this::missingOfOwnRhythmS);
    }

    /**
     * For bursts that are neither daily nor weekly. Each burst has a pause to go with it, and the trace holds one pause for
     * its first and last together, which may be cut short.
     */
    private double missingOfOwnRhythmS() {
        List<Pause> between = pauses.stream()
                .filter(pause -> pause.seconds() >= longestPauseS / 2)
                .toList();
        if (between.size() < 2) {
            return 0;
        }
        // A lone query is a burst of a second.
        DoubleSummaryStatistics burstsS = IntStream.range(1, between.size())
                .mapToDouble(index -> between.get(index).fromS - between.get(index - 1).toS + 1)
                .summaryStatistics();
        double burstS = burstsS.getAverage();
        double pauseS = between.stream().mapToDouble(Pause::seconds).average().orElseThrow();
        boolean areChanceLulls =
                burstS > pauseS && (burstsS.getCount() < 3 || burstsS.getMax() > STEADY * burstsS.getMin());
        double bursts = Math.min(1, (between.get(0).fromS - firstS + 1) / burstS)
                + Math.min(1, (lastS - between.get(between.size() - 1).toS + 1) / burstS);
        return areChanceLulls ? 0 : Math.max(0, bursts - 1) * pauseS;
    }

    /** How far the trace's ends are from where this pause would recur. */
    private double offS(Pause pause) {
        double periodS = pause.seconds() > LONGEST_NIGHT_S ? 7 * DAY_S : DAY_S;
        return Math.abs(Math.IEEEremainder(pause.toS - firstS, periodS))
                + Math.abs(Math.IEEEremainder(lastS - pause.fromS, periodS));
    }
}
