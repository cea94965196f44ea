package dev.tollgate.replica.raft.health;

import java.util.concurrent.TimeUnit;

/**
 * Whether this replica's disk or processor has been slow of late, by the last looks of {@link Fitness}. It counts looks, and
 * not time, so that one long pause makes nobody slow. One thread feeds it.
 */
final class Pace {
    /** Ten seconds or more. */
    static final int LOOKS = 40;

    /** A thread that sleeps is woken this late only if the process is stopped, throttled or starved. */
    static final long LATE_MS = 20;

    /** The two are far apart, so that replicas that share a busy machine are not on both sides by chance. */
    private static final int SLOW_FROM = 30;

    private static final int BRISK_UP_TO = 4;

    private static final long FIRST_REST_MS = TimeUnit.MINUTES.toMillis(2);
    private static final int MOST_DOUBLINGS = 5;

    /** One bit for each look, which is set if that was slow. */
    private volatile long looks;

    private volatile boolean resting;
    private long looksAsLeader;
    private int failedHandovers;
    private int rests;
    private long restsUntilMs;

    /** {@code diskLags} if what was logged by the last look is still not synced. */
    void look(long lateMs, boolean diskLags, boolean leads, long nowMs) {
        looks = ((looks << 1) | (lateMs >= LATE_MS || diskLags ? 1 : 0)) & ((1L << LOOKS) - 1);
        looksAsLeader = leads ? looksAsLeader + 1 : 0;
        failedHandovers = leads ? failedHandovers : 0;
        resting = resting && (nowMs < restsUntilMs || !isBrisk());
    }

    boolean isBrisk() {
        return Long.bitCount(looks) <= BRISK_UP_TO;
    }

    int failedHandovers() {
        return failedHandovers;
    }

    /** Nothing is admitted during a handover, so each that fails doubles the wait for the next. */
    boolean leadsSlowly() {
        return looksAsLeader >= ((long) LOOKS << Math.min(failedHandovers, MOST_DOUBLINGS))
                && Long.bitCount(looks) >= SLOW_FROM;
    }

    /** It may be slow only under a leader's load, so each rest is twice as long as the last. */
    void rest(long nowMs) {
        looksAsLeader = 0;
        failedHandovers++; // Until a look finds that it no longer leads.
        if (!resting) {
            restsUntilMs = nowMs + (FIRST_REST_MS << Math.min(rests++, MOST_DOUBLINGS));
            resting = true;
        }
    }

    /** Whether it has made way, and should not be given the lead back yet. */
    boolean isResting() {
        return resting;
    }
}
