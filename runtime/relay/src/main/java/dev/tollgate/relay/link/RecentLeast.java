package dev.tollgate.relay.link;

/**
 * The least round trip of the last 5 to 10 s. When a path gets longer, an older least would make the extra time look like a
 * queue. Others' lasting queue looks the same, so callers believe it only up to the round trip that the topology states.
 */
public final class RecentLeast {
    private static final double PERIOD_S = 5;

    private double periodStartS = Double.NEGATIVE_INFINITY;
    private double leastNowS;
    private double leastBeforeS;

    public void hear(double roundTripS, double nowS) {
        if (nowS > periodStartS + PERIOD_S) {
            leastBeforeS = nowS > periodStartS + 2 * PERIOD_S ? Double.POSITIVE_INFINITY : leastNowS;
            leastNowS = roundTripS;
            periodStartS = nowS;
        }
        leastNowS = Math.min(leastNowS, roundTripS);
    }

    /** It is 0 until one has been heard. */
    public double upTo(double statedS) {
        return Math.min(statedS, Math.min(leastNowS, leastBeforeS));
    }
}
