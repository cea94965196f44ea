package dev.tollgate.pricing;

import java.util.List;

/**
 * The period with which past bursts best repeat. One period may hold several bursts, of different sizes.
 *
 * @param slackS by how much a burst usually misses its time
 * @param trust the chance that the bursts keep to it, and do not come at random
 * @param cycle the bursts of the latest period, each as it usually is
 */
record BurstSchedule(double periodS, double slackS, double trust, List<Burst> cycle) {
    static final BurstSchedule NONE = new BurstSchedule(1, 1, 0, List.of());

    /** The slacks that are tried, as shares of the mean gap between bursts. */
    private static final double[] SLACKS = {0.002, 0.01, 0.03, 0.06};
    /** Two times are the same in the schedule if they are within this share of that gap, or of the period. */
    private static final double NEAR = 0.25;
    /** Even on a schedule, this share of the bursts is no part of it. */
    private static final double STRAYS = 0.1;
    /** Before any evidence, the odds that the last gap is a period. Those of a longer cycle fall with its cube. */
    private static final double FIRST_ODDS = 4;
    /** Below these odds, the bursts are taken to come at random. */
    private static final double LEAST_ODDS = 3.5;

    /** @param past oldest first */
    static BurstSchedule of(List<Burst> past) {
        int last = past.size() - 1;
        double gapS = gapS(past);
        BurstSchedule best = NONE;
        double bestOdds = LEAST_ODDS;
        for (int cycle = 1; cycle <= last && gapS > 0; cycle++) {
            double lagS = past.get(last).startS() - past.get(last - cycle).startS();
            double nearS = NEAR * Math.min(gapS, lagS);
            double periodS = meanLagS(past, lagS, nearS);
            for (double slack : SLACKS) {
                double odds = FIRST_ODDS / Math.pow(cycle, 3) * likelihood(past, periodS, slack * gapS, gapS);
                if (odds > bestOdds) {
                    bestOdds = odds;
                    List<Burst> usual = past.subList(last + 1 - cycle, last + 1).stream()
                            .map(burst -> asUsual(burst, past, periodS, nearS))
                            .toList();
                    best = new BurstSchedule(periodS, slack * gapS, odds / (1 + odds), usual);
                }
            }
        }
        return best;
    }

    static double gapS(List<Burst> past) {
        int last = past.size() - 1;
        return last < 1 ? 0 : (past.get(last).startS() - past.get(0).startS()) / last;
    }

    /** The mean of the lags between bursts that are near this one. */
    private static double meanLagS(List<Burst> past, double lagS, double nearS) {
        double sumS = 0;
        int count = 0;
        for (Burst later : past) {
            for (Burst earlier : past) {
                if (Math.abs(later.startS() - earlier.startS() - lagS) <= nearS) {
                    sumS += later.startS() - earlier.startS();
                    count++;
                }
            }
        }
        return sumS / count;
    }

    /** How much better the bursts are foretold by those of a period before than by chance. */
    private static double likelihood(List<Burst> past, double periodS, double slackS, double gapS) {
        double likelihood = 1;
        // The last burst suggested the period, so it is no evidence for it.
        for (Burst burst : past.subList(0, past.size() - 1)) {
            double beforeS = burst.startS() - periodS;
            if (beforeS > past.get(0).startS() - NEAR * gapS) {
                double foretold = 0;
                double byChance = 0;
                for (Burst other : past) {
                    // A burst says far more of one of its own size than of others.
                    double likeness = Burst.likeness(burst.queries(), other.queries());
                    double alike = likeness * likeness * likeness;
                    foretold += other.startS() < burst.startS() ? alike * density(beforeS - other.startS(), slackS) : 0;
                    byChance += alike / past.size() / gapS;
                }
                likelihood *= STRAYS + (1 - STRAYS) * foretold / byChance;
            }
        }
        return likelihood;
    }

    /** Student's t law of two degrees, whose tails forgive a late burst. */
    private static double density(double missS, double slackS) {
        double spread = 2 + missS * missS / (slackS * slackS);
        return 1 / (spread * Math.sqrt(spread) * slackS);
    }

    /** The mean of the bursts at this one's place in the period. */
    private static Burst asUsual(Burst burst, List<Burst> past, double periodS, double nearS) {
        return Burst.mean(past.stream()
                .map(other -> other.later(periodS * Math.round((burst.startS() - other.startS()) / periodS)))
                .filter(other -> Math.abs(other.startS() - burst.startS()) <= nearS)
                .toList());
    }
}
