package dev.tollgate.pricing;

import java.util.ArrayList;
import java.util.List;

/** Remembers the bursts that mattered, and says from them when the next will come and how long one will last. */
final class BurstCalendar {
    private static final int MEMORY = 32;
    private static final int FEWEST_AT_RANDOM = 3;
    /** After this many mean gaps with no burst, they are taken to have stopped. */
    private static final double LONGEST_SILENCE = 5;

    // What is assumed of lengths before any burst: their median, and the variance of their logarithms.
    private static final double FIRST_LENGTH_S = 1.5;
    private static final double FIRST_VARIANCE = 3;
    /** That assumption counts as this much of one burst. */
    private static final double FIRST_WEIGHT = 0.03;

    private static final double LEAST_SCALE = 0.04;
    /** Of a logistic law, over its standard deviation. */
    private static final double SCALE_PER_DEVIATION = 0.55;

    private final List<Burst> past = new ArrayList<>();
    private BurstSchedule schedule = BurstSchedule.NONE;

    /** @param bursts oldest first */
    void addAll(List<Burst> bursts) {
        past.addAll(bursts);
        past.subList(0, Math.max(0, past.size() - MEMORY)).clear();
        schedule = BurstSchedule.of(past);
    }

    List<Burst> past() {
        return past;
    }

    BurstSchedule schedule() {
        return schedule;
    }

    /** The mean time between bursts, or 0 if that is not known. */
    double gapS() {
        return BurstSchedule.gapS(past);
    }

    /** How often bursts come, if they still do and keep to no schedule; otherwise 0. */
    double unscheduledPerS(double nowS) {
        boolean atRandom = schedule.cycle().isEmpty() && past.size() >= FEWEST_AT_RANDOM;
        return atRandom && nowS - past.get(past.size() - 1).startS() < LONGEST_SILENCE * gapS()
                ? (past.size() - 1) / (nowS - past.get(0).startS())
                : 0;
    }

    /**
     * The median of what is left of a burst that has lasted this long. Lengths are taken to follow a log-logistic law,
     * fitted mostly to the past bursts that came at a like rate.
     */
    double restS(double elapsedS, double perS) {
        double weights = FIRST_WEIGHT;
        double logs = FIRST_WEIGHT * Math.log(FIRST_LENGTH_S);
        for (Burst burst : past) {
            weights += Burst.likeness(burst.perS(), perS);
            logs += Burst.likeness(burst.perS(), perS) * Math.log(burst.lengthS());
        }
        double logMedian = logs / weights;
        double squares = FIRST_WEIGHT * FIRST_VARIANCE;
        for (Burst burst : past) {
            squares += Burst.likeness(burst.perS(), perS) * Math.pow(Math.log(burst.lengthS()) - logMedian, 2);
        }
        double scale = Math.max(LEAST_SCALE, SCALE_PER_DEVIATION * Math.sqrt(squares / weights));
        double median = Math.exp(logMedian);
        // Half of those that get this far outlast the length whose odds are twice as high, and one more.
        double longer = Math.max(median, elapsedS);
        double odds = Math.pow(median / longer, 1 / scale) + 2 * Math.pow(elapsedS / longer, 1 / scale);
        return longer * Math.pow(odds, scale) - elapsedS;
    }
}
