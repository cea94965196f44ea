package dev.tollgate.ledger;

import dev.tollgate.model.BillingPeriod;
import java.util.Arrays;

/**
 * Which cells are shut out, and since when. Never changed in place.
 *
 * @param atMs by cell, the lease time at which it was fenced, or {@link #NEVER}
 * @param dateMs by cell, the date of that, or {@link #NEVER}. Fences from before {@link FeatureLevel#TWO} get that of its
 *     start.
 */
public record Fences(long[] atMs, long[] dateMs) {
    static final long NEVER = -1;

    private static final long DAY_MS = 86_400_000;

    static Fences none(int cells) {
        return new Fences(new long[0], new long[0]).grownTo(cells);
    }

    public boolean has(int cell) {
        return atMs[cell] != NEVER;
    }

    /** Lease time by which leases of that length, begun then, have run out. It allows for clock rates and ticks. */
    public static long runOutAtMs(long sinceMs, long leaseS) {
        return sinceMs + leaseS * 1010 + 1000;
    }

    /** Whether the fenced cell is known to have stopped before the present period began. */
    public boolean spentNothingIn(BillingPeriod period, int cell, long nowMs) {
        return isDated(cell) && period.at(nowMs - Spending.CLOCK_ERROR_MS) > period.at(dateMs[cell]);
    }

    /** Whether leases of that length, begun at the fence, are known to have run out by that date. */
    public boolean isOlderThan(int cell, long leaseS, long nowMs) {
        return isDated(cell) && nowMs - Spending.CLOCK_ERROR_MS > runOutAtMs(dateMs[cell], leaseS);
    }

    boolean isDated(int cell) {
        return dateMs[cell] != NEVER;
    }

    Fences adding(int cell, long clockMs) {
        long[] more = atMs.clone();
        more[cell] = clockMs;
        return new Fences(more, dateMs);
    }

    /** Dates the new fences, and those of a leader whose date was far ahead, which must not hold a budget until then. */
    Fences datedAt(long nowMs) {
        long[] dates = dateMs;
        for (int cell = 0; cell < atMs.length; cell++) {
            if (has(cell) && (!isDated(cell) || dateMs[cell] > nowMs + DAY_MS)) {
                dates = dates.clone();
                dates[cell] = Math.max(0, nowMs);
            }
        }
        return new Fences(atMs, dates);
    }

    Fences grownTo(int cells) {
        return new Fences(grown(atMs, cells), grown(dateMs, cells));
    }

    private static long[] grown(long[] times, int cells) {
        long[] grown = Arrays.copyOf(times, cells);
        Arrays.fill(grown, times.length, cells, NEVER);
        return grown;
    }
}
