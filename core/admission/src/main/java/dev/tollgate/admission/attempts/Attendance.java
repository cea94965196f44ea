package dev.tollgate.admission.attempts;

import dev.tollgate.admission.state.Timeline;

/**
 * How long a waiting query's caller is expected back, once none of its requests is open. A caller that has died looks like
 * one that pauses between its requests, so each is given time for the pauses that it has been seen to make.
 */
public final class Attendance {
    /** Time to repeat a request, after a {@code Retry-After} or at another node. */
    public static final long AFTER_AN_ANSWER = 5 * Timeline.SECOND;

    /** A caller that hangs up to try again does so at once. */
    private static final long AFTER_HANGING_UP = Timeline.SECOND;

    private final long leaseLength;
    private long firstAskedAt = Timeline.NEVER;
    private long fadesFrom;
    private long leftAt = Timeline.NEVER;
    private long usualPause;
    private long expectedBy = Timeline.NEVER;

    Attendance(long leaseLength) {
        this.leaseLength = leaseLength;
    }

    /**
     * A poll may be any number of requests. So a pause is kept whole until the caller has asked for as long again as before it,
     * and then fades by half of the time that passes. Half of it outlasts one request of any length, and {@link #left} allows
     * twice what remains.
     */
    public void asked(long now) {
        firstAskedAt = Math.min(firstAskedAt, now);
        long pause = leftAt == Timeline.NEVER ? 0 : now - leftAt;
        long faded = usualPause - Math.min(Math.max(0, now - fadesFrom), usualPause) / 2;
        boolean isUsual = pause > 0 && 2 * pause >= faded;
        fadesFrom = Math.max(fadesFrom, isUsual ? now + leftAt - firstAskedAt : now);
        usualPause = Math.max(faded, pause);
        leftAt = Timeline.NEVER;
        expectedBy = Timeline.NEVER;
    }

    /**
     * The last open request has ended. Returns when the caller is given up. One that pauses for longer than its lease lasts
     * could not use an admission anyway.
     */
    public long left(long now, boolean hungUp) {
        leftAt = now;
        expectedBy = now + (hungUp ? AFTER_HANGING_UP : AFTER_AN_ANSWER) + Math.min(2 * usualPause, leaseLength);
        return expectedBy;
    }

    /** {@link Timeline#NEVER} while a request is open. */
    public long expectedBy() {
        return expectedBy;
    }

    public boolean isAbsent(long now) {
        return now >= expectedBy;
    }
}
