package dev.tollgate.replica.raft.ratis;

/** An epoch is a Raft term, and a count of the times that its leader has started afresh. */
public final class Epochs {
    private static final long PER_TERM = 1_000_000;

    /** An override moves the cell to the next block of terms. What was seen in earlier blocks is then given up. */
    private static final long TERMS_PER_BLOCK = 100_000;

    private Epochs() {}

    /** The next epoch of that term. */
    public static long next(long term, long previous) {
        return Math.max(term * PER_TERM, previous + 1);
    }

    public static long termOf(long epoch) {
        return epoch / PER_TERM;
    }

    public static long overridesBefore(long term) {
        return term / TERMS_PER_BLOCK;
    }

    public static long termAfterOverride(long term) {
        return (overridesBefore(term) + 1) * TERMS_PER_BLOCK;
    }
}
