package dev.tollgate.analysis.advice;

/** The rhythm of a trace's arrivals, which tells for how long the trace stands. */
public final class Arrivals {
    private static final double DAY_S = 86_400;

    /** A longer pause is taken for a weekend. */
    private static final double LONGEST_NIGHT_S = 1.25 * DAY_S;

    private static final double DRIFT_S = DAY_S / 4;

    private double firstS = Double.NaN;
    private double lastS;
    private double pauseFromS;
    private double longestPauseS;

    /** They come in order of time. */
    public void add(double atS) {
        if (Double.isNaN(firstS)) {
            firstS = atS;
        } else if (atS - lastS > longestPauseS) {
            pauseFromS = lastS;
            longestPauseS = atS - lastS;
        }
        lastS = atS;
    }

    public double longestPauseS() {
        return longestPauseS;
    }

    /**
     * The pause before the same traffic would begin again. Seven nights' jobs span six days, and stand for seven. But a
     * trace that begins or ends in mid-traffic holds all its pauses, and less than a day shows no cycle.
     */
    public double missingPauseS() {
        if (lastS - firstS < Advice.WHOLE_DAY_S) {
            return 0;
        }
        double periodS = longestPauseS > LONGEST_NIGHT_S ? 7 * DAY_S : DAY_S;
        double offS = Math.abs(Math.IEEEremainder(pauseFromS + longestPauseS - firstS, periodS))
                + Math.abs(Math.IEEEremainder(lastS - pauseFromS, periodS));
        return offS <= Math.min(DRIFT_S, longestPauseS / 4) ? longestPauseS : 0;
    }
}
