package dev.tollgate.admission;

/**
 * Confirms a lack of room before it becomes a final rejection. Releases reach a leader up to two round trips late, so room
 * that looks taken may be free already. Only a few queries get this time, so that the slowest 1% of waits do not notice.
 */
final class SecondLooks {
    /** It leaves the time to secure a placement within the 2 s that a decision may take. */
    private static final long LONGEST = 750 * Timeline.MILLISECOND;
    /** Each arrival earns this share of a second look. */
    private static final double SHARE = 0.0025;

    private static final double FIRST_SAVINGS = 10;
    private static final double MOST_SAVINGS = 150;
    /** More arrivals than this within one look are a backlog, which must be cleared and not kept waiting. */
    private static final int CROWD = 100;

    private final long[] latestArrivals = new long[CROWD];
    private long arrivals;
    private double savings = FIRST_SAVINGS;

    void arrived(Attempt attempt) {
        latestArrivals[(int) (arrivals++ % CROWD)] = attempt.arrivedAt;
        savings = Math.min(MOST_SAVINGS, savings + SHARE);
    }

    /**
     * The attempt has found no room.
     *
     * @param newsTime within which all that was released before it came is known here
     */
    void consider(Attempt attempt, long newsTime, long now) {
        long duration = Math.min(LONGEST, newsTime);
        long until = attempt.arrivedAt + duration;
        boolean crowded = arrivals >= CROWD && now - latestArrivals[(int) (arrivals % CROWD)] < duration;
        if (until > Math.max(now, Math.max(attempt.waitsUntil, attempt.secondLookUntil)) && savings >= 1 && !crowded) {
            savings--;
            attempt.secondLookUntil = until;
        }
    }
}
