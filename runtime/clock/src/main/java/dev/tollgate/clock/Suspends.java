package dev.tollgate.clock;

/**
 * Judges how long the machine was suspended between two looks. A suspend steps both the uptime and the date ahead of the
 * awake clock. But the date can be set, and a container's uptime can be coarse or unreadable. One thread at a time may ask.
 */
final class Suspends {
    /** A sound uptime is rounded down to this, so a step is measured to within twice as much. */
    static final long RESOLUTION = 10_000_000;

    private static final long SECOND = 1_000_000_000;

    /** The three clocks at one moment, in nanoseconds. */
    record Look(long awake, long date, long uptime) {
        long dateAhead() {
            return date - awake;
        }

        long uptimeAhead() {
            return uptime - awake;
        }
    }

    private boolean uptimeHasFractions;
    private long uptimeMostAhead = Long.MIN_VALUE;
    private long uptimesLongestLag;

    /** Rounded up, since a holder may stop early but never late. */
    long between(Look last, Look next) {
        long step = step(last, next);
        return step > 2 * RESOLUTION ? step + 2 * RESOLUTION : 0;
    }

    private long step(Look last, Look next) {
        long byDate = next.dateAhead() - last.dateAhead();
        if (last.uptime == Uptime.UNKNOWN || next.uptime == Uptime.UNKNOWN) {
            return byDate;
        }
        learnFrom(last);
        learnFrom(next);
        long byUptime = next.uptimeAhead() - last.uptimeAhead();
        if (uptimeHasFractions && uptimesLongestLag <= 2 * RESOLUTION) {
            return byUptime;
        }
        // A coarse uptime falls behind and catches up by itself. It serves only to show that the date was set.
        long error = SECOND + uptimesLongestLag;
        if (Math.abs(byUptime - byDate) <= error + 2 * RESOLUTION) {
            return byDate;
        }
        return byUptime > error ? byUptime + error : 0;
    }

    private void learnFrom(Look look) {
        uptimeHasFractions |= look.uptime % SECOND != 0;
        uptimeMostAhead = Math.max(uptimeMostAhead, look.uptimeAhead());
        uptimesLongestLag = Math.max(uptimesLongestLag, uptimeMostAhead - look.uptimeAhead());
    }
}
