package dev.tollgate.spare.sites;

/** The protocol's periods and limits, in microseconds. */
public final class SpareTimes {
    /** How often {@link SpeedDesk#tick} and {@link SiteSpare#tick} must be called. */
    public static final long TICK = 50_000;

    /** The stated bound: this long after a query is admitted, no holder is still allowed what it reserved. */
    public static final long TAKE_BACK = 3_000_000;

    /** The longest for which an answer to a holder holds. It outlasts three lost calls. */
    public static final long ANSWER_LIFE = 2_000_000;

    /** From when its claim was sent. The rest of {@link #TAKE_BACK} is for a reservation's news to reach the agent. */
    static final long OFFER_LIFE = 2_500_000;

    /** Rigid work runs on for so long beside what may have been reserved. The rest of an offer's life is for renewing it. */
    static final long LONGEST_DOUBT = 1_000_000;

    /** Between a node's claims at a site, and at most between an agent's heartbeats. */
    static final long ROUND = 250_000;

    /** A claim that has waited so long at an agent has a newer one behind it. */
    static final long LONGEST_QUEUED = 2 * ROUND;

    /** How long a first call waits for the sites. It ends before the holder's next call. */
    static final long FIRST_ANSWER = 400_000;

    /** An agent that has sent no heartbeat for this long is dead or cut off. One that was paused this long starts anew. */
    static final long SILENCE = 1_000_000;

    /** A new agent only listens, until every node has dialled it again and every leader has probed the site. */
    static final long LISTENING = 1_500_000;

    /** Before any reading of a clock, yet safe to subtract from one. */
    static final long LONG_AGO = Long.MIN_VALUE / 4;

    private SpareTimes() {}
}
