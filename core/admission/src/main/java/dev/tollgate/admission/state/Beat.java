package dev.tollgate.admission.state;

/**
 * A busy leader's pace. Each turn, commit and waking of a planner has a fixed cost, so it lets its inputs gather: it takes
 * two turns in a beat, wakes its planners once, and commits every second beat. A beat is a small part of the round trip that
 * its queries must wait for anyway, so there is none on a LAN.
 */
public final class Beat {
    static final long LONGEST = 4 * Timeline.MILLISECOND;

    /** A shorter one is not worth a timer. */
    private static final long SHORTEST = Timeline.MILLISECOND;

    private static final int BEATS_PER_ROUND_TRIP = 10;

    /** With fewer bookings than this in a beat, little would gather. */
    private static final int FEWEST_BOOKINGS = 2;

    private static final long WINDOW = 250 * Timeline.MILLISECOND;

    private final Timeline time;
    private long windowBeganAt;
    private long bookings;
    private long roundTrips;
    private long length;

    Beat(Timeline time) {
        this.time = time;
        windowBeganAt = time.now();
    }

    /** No proof of this booking's sites and links has ever come quicker than that. */
    public void booked(long roundTrip) {
        bookings++;
        roundTrips += roundTrip;
    }

    /** What {@link #length} last said. */
    public long last() {
        return length;
    }

    /** A query waits for a turn four times, and a turn costs far less than a commit or a round of planning. */
    public long betweenTurns() {
        return length() / 2;
    }

    /** 0 if the leader should take each input at once. */
    public long length() {
        long window = time.now() - windowBeganAt;
        if (window >= WINDOW) {
            long allowed = Math.min(LONGEST, roundTrips / Math.max(1, bookings) / BEATS_PER_ROUND_TRIP);
            length = allowed >= SHORTEST && bookings * allowed >= FEWEST_BOOKINGS * window ? allowed : 0;
            windowBeganAt = time.now();
            bookings = 0;
            roundTrips = 0;
        }
        return length;
    }
}
