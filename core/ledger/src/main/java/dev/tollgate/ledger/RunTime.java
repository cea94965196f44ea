package dev.tollgate.ledger;

/**
 * A reading of the clock that charges core-hours and counts {@code max_run_s}. A stored format.
 *
 * <p>Lease time drops all of a tick past {@link Ledger#MAX_TICK_MS}, so it runs slow while commits are slow. That is the safe
 * side for expiry, but it would give a tenant time that nobody counts. Run time keeps that part too. It limits what is promised,
 * and never ends a lease early. Below {@link dev.tollgate.model.Capability#PAID_PROMISES} the two clocks agree.
 */
public record RunTime(long ms) implements Comparable<RunTime> {
    /** A longer tick is a jump of the leader's clock, or a time in which it did not lead. */
    public static final long MAX_TICK_MS = 5000;

    static final RunTime NEVER = new RunTime(Long.MAX_VALUE / 2);

    public RunTime plusMs(long more) {
        return new RunTime(Math.min(NEVER.ms, ms + more));
    }

    long msSince(RunTime earlier) {
        return ms - earlier.ms;
    }

    boolean isAfter(RunTime other) {
        return ms > other.ms;
    }

    RunTime min(RunTime other) {
        return isAfter(other) ? other : this;
    }

    RunTime max(RunTime other) {
        return isAfter(other) ? this : other;
    }

    @Override
    public int compareTo(RunTime other) {
        return Long.compare(ms, other.ms);
    }
}
