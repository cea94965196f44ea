package dev.tollgate.pricing;

/** Learns a cell's usual rate of arrivals, and tells when they come several times as fast, by a CUSUM test. */
final class BurstDetector {
    private static final double FACTOR = 4;
    private static final double EVIDENCE_OF_ARRIVAL = Math.log(FACTOR);
    /** A log-likelihood ratio. It takes at least ten close arrivals, which chance rarely gives. */
    private static final double PROOF = 14;
    /** Busy clients send in batches, so a burst must also outweigh this much of the usual traffic. */
    private static final double LEAST_WORTH_S = 0.3;
    /** A new leader first gets what piled up during the election, and does not know yet what is usual. */
    private static final double FIRST_S = 3;
    /** The arrivals before the proof that count toward the burst. Earlier ones may be strays, which would stretch it. */
    private static final int OPENING = 8;

    private static final double RATE_MEMORIES = 2;
    /** A burst that lasts for this many turnovers is the new usual, which the levels can follow. */
    private static final double LONGEST_TURNOVERS = 2;

    private static final int FIRST_ARRIVALS = 30;
    private static final double INSTANT_S = 1e-3;

    private static final double MARK_GROWTH = 1.3;
    private static final double MARK_ARRIVALS = 50;
    /** This share of the proof is reason enough to wait for the rest. */
    private static final double SUSPICION = 0.4;

    private static final double OPENING_S = 0.1;
    /** A burst has stopped flowing once it has not proved itself for this many of its mean gaps. */
    private static final double SILENT_GAPS = 30;

    /** How many of the burst's queries had come by a time. */
    private record Mark(double count, double offsetS) {
        static final Mark START = new Mark(0, 0);
    }

    private final double[] latestS = new double[OPENING];
    private long seen;
    private double usualCount;
    private double usualS;
    private double firstAtS;
    private double nowS;
    private double evidence;
    private boolean bursting;
    private double startS;
    private double provenAtS;
    // Sums over the burst's arrivals, with times counted from its start.
    private double count;
    private double offsetsS;
    private double squaredOffsets;
    private double shares;
    // The rate is measured from the older of the last two marks, since it changes where bursts overlap.
    private Mark older = Mark.START;
    private Mark newer = Mark.START;

    /** @param share this cell's, of all the cells' arrivals */
    void arrived(double share) {
        if (seen == 0) {
            firstAtS = nowS;
        }
        latestS[(int) (seen++ % OPENING)] = nowS;
        double proof = proof();
        evidence = Math.min(proof, evidence + EVIDENCE_OF_ARRIVAL);
        if (evidence == proof) {
            provenAtS = nowS;
        }
        if (bursting) {
            count(nowS, share);
        } else if (evidence == proof && knowsTheUsual()) {
            begin(share);
        } else {
            usualCount++;
        }
    }

    /** Returns whether a burst has just ended. */
    boolean moveTo(double laterS, Scale scale) {
        double elapsedS = seen == 0 ? 0 : Math.max(0, laterS - nowS);
        nowS = seen == 0 ? laterS : nowS + elapsedS;
        evidence = Math.max(0, evidence - (FACTOR - 1) * usualPerS() * elapsedS);
        if (!bursting) {
            double kept = Math.exp(-elapsedS / Math.max(RATE_MEMORIES * scale.memoryS(), FIRST_ARRIVALS / usualPerS()));
            usualCount *= kept;
            usualS = usualS * kept + elapsedS;
        } else if (evidence == 0) {
            bursting = false;
            return true;
        } else if (isFlowing() && elapsedS() > Math.min(usualS / 2, LONGEST_TURNOVERS * scale.turnoverS())) {
            usualCount = count;
            usualS = elapsedS();
            evidence = 0;
            bursting = false;
        }
        return false;
    }

    boolean isBursting() {
        return bursting;
    }

    /**
     * Whether a burst has only just begun, so that its size is not known.
     *
     * @param wary whether one that is not proven yet counts too
     */
    boolean isOpening(boolean wary) {
        return bursting ? elapsedS() < OPENING_S : wary && knowsTheUsual() && evidence > SUSPICION * proof();
    }

    /** Whether the burst's queries still come. This turns false well before its end is proven. */
    boolean isFlowing() {
        return bursting && nowS - provenAtS < SILENT_GAPS * (provenAtS - startS) / count + 10 * INSTANT_S;
    }

    double usualPerS() {
        return (usualCount + 1) / (usualS + 1);
    }

    double perS() {
        return isFlowing() ? (count - older.count()) / Math.max(INSTANT_S, elapsedS() - older.offsetS()) : usualPerS();
    }

    double elapsedS() {
        return Math.max(INSTANT_S, nowS - startS);
    }

    double queries() {
        return count;
    }

    /** The last burst, as the even stretch of arrivals that has the same mean and variance. */
    Burst burst() {
        double middleS = offsetsS / count;
        double variance = Math.max(0, squaredOffsets / count - middleS * middleS);
        double lengthS = Math.max(INSTANT_S, Math.sqrt(12 * variance));
        return new Burst(startS + Math.max(0, middleS - lengthS / 2), lengthS, count, shares / count);
    }

    private double proof() {
        return Math.max(PROOF, EVIDENCE_OF_ARRIVAL * LEAST_WORTH_S * usualPerS());
    }

    private boolean knowsTheUsual() {
        return seen > FIRST_ARRIVALS && nowS > firstAtS + FIRST_S;
    }

    private void begin(double share) {
        bursting = true;
        startS = latestS[(int) (seen % OPENING)];
        count = 0;
        offsetsS = 0;
        squaredOffsets = 0;
        shares = 0;
        older = Mark.START;
        newer = Mark.START;
        for (double atS : latestS) {
            count(atS, share);
        }
    }

    /** Usual traffic goes on until the end is proven, and is no part of the burst. */
    private void count(double atS, double share) {
        if (count < OPENING || isFlowing()) {
            count++;
            offsetsS += atS - startS;
            squaredOffsets += (atS - startS) * (atS - startS);
            shares += share;
            if (count > MARK_GROWTH * newer.count() + MARK_ARRIVALS) {
                older = newer;
                newer = new Mark(count, atS - startS);
            }
        }
    }
}
