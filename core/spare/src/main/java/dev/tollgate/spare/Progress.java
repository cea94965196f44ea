package dev.tollgate.spare;

import dev.tollgate.model.Placement;

/** How far a running query has come, as its holder counts it. Times are seconds on the holder's own clock. */
public final class Progress {
    /** A query that has lost no more than this, to its decision and to slow speeds, has had all that it could get. */
    private static final double FULL_SPEED_LOSS_S = 1;

    /** A rigid query is admitted only if there seems to be spare for it. If none comes for this long, another got there first. */
    private static final double LONGEST_START_S = 30;

    private final Placement placement;
    private final double arrivedAtS;
    private final double admittedAtS;
    private double speed;
    private double sinceS;
    private double doneS;

    /** It starts at its floor. */
    public Progress(Placement placement, double arrivedAtS, double admittedAtS) {
        this.placement = placement;
        this.arrivedAtS = arrivedAtS;
        this.admittedAtS = admittedAtS;
        speed = placement.floor();
        sinceS = admittedAtS;
    }

    public double speed() {
        return speed;
    }

    public void setSpeed(double next, double nowS) {
        doneS = doneS(nowS);
        sinceS = nowS;
        speed = next;
    }

    /** How long its work so far would have taken at full speed. */
    public double doneS(double nowS) {
        return doneS + speed * (nowS - sinceS);
    }

    /** When it will have done that much at its present speed. It is infinite during a pause. */
    public double reachesAtS(double workS) {
        return workS <= doneS ? sinceS : sinceS + (workS - doneS) / speed;
    }

    /** Whether a rigid query has waited too long for its first speed of 1. It should then give up. */
    public boolean hasFailedToStart(double nowS) {
        return placement.rigid() && speed == 0 && doneS == 0 && nowS - admittedAtS > LONGEST_START_S;
    }

    /** Whether a query on spare alone has been held back so much that even full speed would be late. It should then give up. */
    public boolean isHopeless(double nowS) {
        Placement.Deadline deadline = placement.deadline();
        double spentS = nowS - arrivedAtS;
        return deadline != null
                && placement.floor() == 0
                && spentS - doneS(nowS) > FULL_SPEED_LOSS_S
                && spentS + Math.max(0, deadline.shortestS() - doneS(nowS)) > deadline.finishWithinS();
    }
}
