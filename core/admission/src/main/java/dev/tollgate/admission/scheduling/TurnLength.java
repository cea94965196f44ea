package dev.tollgate.admission.scheduling;

import dev.tollgate.admission.Outbox;
import dev.tollgate.admission.state.Timeline;

/**
 * How long the next turn of planning may be. If that were fixed, a leader with much other work would plan ever less,
 * just when most queries wait. So planning may take as long as the other work has since the last turn.
 */
public final class TurnLength {
    /** Renewals, echoes and commits wait behind a turn. */
    static final long LONGEST = 50 * Timeline.MILLISECOND;

    private final Outbox outbox;
    private long otherWork;
    private long workingSince = Timeline.NEVER;

    TurnLength(Outbox outbox) {
        this.outbox = outbox;
    }

    /** The leader is at work on something other than planning. */
    public void startOtherWork() {
        if (workingSince == Timeline.NEVER) {
            workingSince = outbox.stopwatch();
        }
    }

    /** It plans now, or may sleep. */
    public void stopOtherWork() {
        if (workingSince != Timeline.NEVER) {
            otherWork += outbox.stopwatch() - workingSince;
            workingSince = Timeline.NEVER;
        }
    }

    /** Begins the next turn, and returns its length. */
    long next() {
        long length = Math.max(Intake.TURN, Math.min(LONGEST, otherWork));
        otherWork = 0;
        return length;
    }
}
