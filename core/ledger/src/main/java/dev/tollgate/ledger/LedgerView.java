package dev.tollgate.ledger;

import dev.tollgate.model.Estate;

/**
 * A cell's committed totals at one moment. Nothing changes them afterwards.
 *
 * @param reserved what this cell's admissions hold, by resource
 * @param fencedAtMs by cell, the lease time at which it was fenced, or {@link #NOT_FENCED}
 * @param clockMs lease time
 */
public record LedgerView(
        Estate estate,
        int cell,
        long[] reserved,
        Loans loans,
        long[] fencedAtMs,
        long clockMs,
        Tally tally,
        int liveLeases,
        LogProgress progress,
        Custody custody) {
    public static final long NOT_FENCED = -1;

    /** A version that this cell never saw may have raised any capacity, and the next lowered it again. */
    public static boolean mayBeLowered(int resource, Estate before, Estate after) {
        return after.charter().version() > before.charter().version() + 1
                || after.resource(resource).capacity()
                        < before.resource(resource).capacity();
    }

    /** That of the latest event. */
    public long lastSeq() {
        return tally.events();
    }

    public boolean fenced(int other) {
        return fencedAtMs[other] != NOT_FENCED;
    }

    /** Whether one of the cell's own resources has more reserved and lent than its lowered capacity. */
    public boolean draining(int resource) {
        return reserved[resource] + loans.outstanding(resource) + custody.withheld(resource)
                > estate.resource(resource).capacity();
    }

    /** Whether a fenced cell's leases have all run out, so that what it borrowed is in nobody's use. */
    public boolean reclaimable(int borrower) {
        return Accounts.reclaimable(fencedAtMs[borrower], clockMs, loans, cell, borrower);
    }
}
