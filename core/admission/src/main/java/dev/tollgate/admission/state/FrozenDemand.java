package dev.tollgate.admission.state;

/** A copy of {@link SpareDemand}'s sums, which other threads can read. It knows nothing of tenants. */
final class FrozenDemand {
    /** By resource, its slots. There are none where nothing was ever wanted. */
    private final long[][] rows;

    private final long[] totals;

    FrozenDemand(long[][] rows, long[] totals) {
        this.rows = rows;
        this.totals = totals;
    }

    long total(int resource) {
        return resource < totals.length ? totals[resource] : 0;
    }

    /** What rigid work takes, and what goes before a new query of that rank. */
    long takenBefore(int resource, double rank) {
        long[] row = resource < rows.length ? rows[resource] : SpareDemand.NONE;
        if (row.length == 0) {
            return 0;
        }
        long sum = row[SpareDemand.RIGID];
        for (int slot = SpareDemand.classOf(rank); slot >= 0; slot--) {
            sum += row[slot];
        }
        return sum;
    }
}
