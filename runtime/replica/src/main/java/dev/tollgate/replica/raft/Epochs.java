package dev.tollgate.replica.raft;

/** An epoch is a Raft term, and a count of the times that its leader has started afresh. */
public final class Epochs {
    private static final long PER_TERM = 1_000_000;

    private Epochs() {}

    /** The next epoch of that term. */
    public static long next(long term, long previous) {
        return Math.max(term * PER_TERM, previous + 1);
    }

    public static long termOf(long epoch) {
        return epoch / PER_TERM;
    }
}
