package dev.tollgate.replay;

import dev.tollgate.model.Placement;
import dev.tollgate.model.TraceLine;
import java.util.Locale;

/**
 * How much of a trace ended on time. A refused query is missed, and one with no deadline is on time if it ends at all.
 *
 * @param missed how many queries
 * @param missedPercent by value
 * @param lateWithFloorPercent by value: those that had a floor, and were missed all the same
 * @param workPercent the share of all work that ended on time
 * @param usd the bill, of which a query that gave up pays for what it had done
 */
public record Timeliness(
        long missed, double missedPercent, double lateWithFloorPercent, double workPercent, double usd) {
    /** For the decision, and for a floor to take effect. */
    public static final double GRACE_S = 1;

    /**
     * One that needs longer than its deadline even at full speed is on time if it had full speed.
     *
     * @param doneS how long it had at full speed, when it ended at {@code atS}
     */
    public static boolean isOnTime(TraceLine line, Placement placement, double doneS, double atS) {
        Double withinS = placement.deadline() == null
                ? line.query().finishWithinS()
                : Double.valueOf(placement.deadline().finishWithinS());
        return doneS >= line.runsS()
                && (withinS == null || atS - line.atS() <= Math.max(withinS, line.runsS()) + GRACE_S);
    }

    /** From 0 to 1. */
    public static double shareDone(TraceLine line, double doneS) {
        return doneS >= line.runsS() ? 1 : doneS / line.runsS();
    }

    /** One query's part of {@link #usd}. A replacement with a full reservation is credited with what the old query paid. */
    public static double paidUsd(TraceLine line, Placement placement, double billedUsd, double doneS) {
        double creditUsd = placement.floor() == 1 ? placement.usd() - billedUsd : 0;
        return placement.usd() * shareDone(line, doneS) - creditUsd;
    }

    /** For people. */
    public String describe() {
        return String.format(
                Locale.ROOT,
                "on time   %.2f%% of the work, for $%,.2f; missed %.3f%% of the value, %.3f%% with a floor%n",
                workPercent,
                usd,
                missedPercent,
                lateWithFloorPercent);
    }

    /** Adds queries up. */
    public static final class Tally {
        private long missed;
        private double value;
        private double work;
        private double valueOnTime;
        private double workOnTime;
        private double valueLateWithFloor;
        private double usd;

        public void offered(TraceLine line) {
            missed++;
            value += line.query().value();
            work += line.query().cores() * line.runsS();
        }

        /** It has had {@code doneS} at full speed. */
        public void ended(TraceLine line, Placement placement, double doneS, double atS) {
            usd += placement.usd() * shareDone(line, doneS);
            if (isOnTime(line, placement, doneS, atS)) {
                missed--;
                valueOnTime += line.query().value();
                workOnTime += line.query().cores() * line.runsS();
            } else if (placement.floor() > 0) {
                valueLateWithFloor += line.query().value();
            }
        }

        void credit(double alreadyPaidUsd) {
            usd -= alreadyPaidUsd;
        }

        public Timeliness sum() {
            return new Timeliness(
                    missed,
                    percent(value - valueOnTime, value),
                    percent(valueLateWithFloor, value),
                    percent(workOnTime, work),
                    usd);
        }

        private static double percent(double part, double whole) {
            return whole == 0 ? 0 : 100 * Math.max(0, part) / whole;
        }
    }
}
