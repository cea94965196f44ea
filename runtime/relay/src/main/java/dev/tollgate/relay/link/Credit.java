package dev.tollgate.relay.link;

import org.jspecify.annotations.Nullable;

/**
 * What a link's sender may send before it next hears that its bytes get through. All that it sends into a cut comes out at
 * once when the cut heals, so this is little. It counts from the last word, and so does not depend on the round trip.
 */
public final class Credit {
    private static final double LEAST_PERIOD_S = 0.025;
    private static final double MOST_PERIOD_S = 0.1;

    /** A beat is about 200 bytes, so on a slow link they are rarer. */
    private static final double LINK_BYTES_PER_BEAT = 8 << 10;

    /** Spare goes on through two lost beats. It stops first, and leaves the rest to the floors. */
    static final double SPARE_PERIODS = 3.5;

    /** Of the link's whole rate, so floors that use little of it go on for longer. */
    static final double MOST_PERIODS = 5;

    private double periodS = Double.POSITIVE_INFINITY;
    private double renewedAtS;
    private double spentS;

    /** How often the far end of a link gives word. A rate that is not known counts as fast. */
    public static double periodS(LinkRates.@Nullable Rate rate) {
        double sparingS = rate == null ? 0 : LINK_BYTES_PER_BEAT / rate.peakBytesPerS();
        return Math.max(LEAST_PERIOD_S, Math.min(MOST_PERIOD_S, sparingS));
    }

    /** An infinite period is for a far end that gives no word. */
    void renew(double nextPeriodS, double nowS) {
        periodS = nextPeriodS;
        renewedAtS = nowS;
        spentS = 0;
    }

    void spend(double linkS) {
        spentS += linkS;
    }

    boolean isSpent() {
        return spentS >= MOST_PERIODS * periodS;
    }

    boolean coversSpare(double nowS) {
        return !isSpent() && nowS <= renewedAtS + SPARE_PERIODS * periodS;
    }
}
