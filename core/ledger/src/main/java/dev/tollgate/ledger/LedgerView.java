package dev.tollgate.ledger;

import dev.tollgate.model.BillingPeriod;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Resource;
import java.util.List;

/**
 * A cell's committed totals at one moment. Nothing changes them afterwards.
 *
 * @param reserved what this cell's admissions hold, by resource
 * @param clockMs lease time
 * @param dateMs by the wall clock of the last batch's leader
 * @param replacedLeases how many still keep their room, since their holders may not have heard
 * @param raises the latest first
 */
public record LedgerView(
        Estate estate,
        int cell,
        long[] reserved,
        Loans loans,
        Fences fences,
        long clockMs,
        long dateMs,
        Tally tally,
        int liveLeases,
        int replacedLeases,
        LogProgress progress,
        Custody custody,
        List<GuaranteeRaise> raises) {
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
        return fences.has(other);
    }

    /** Whether one of the cell's own resources has more reserved and lent than its lowered capacity. */
    public boolean draining(int resource) {
        return reserved[resource] + loans.outstanding(resource) + custody.withheld(resource)
                > estate.resource(resource).capacity();
    }

    /** Whether a fenced cell's leases have all run out, so that what it borrowed is in nobody's use. */
    public boolean reclaimable(int borrower) {
        return loans.leasesRanOut(cell, borrower, fences, clockMs);
    }

    /** Whether the resource is a budget of which the fenced cell may have spent some in the present period. */
    public boolean mayHaveSpent(int fenced, Resource resource) {
        BillingPeriod period = BillingPeriod.of(resource.name());
        return period != null && !fences.spentNothingIn(period, fenced, dateMs);
    }

    /** Lease time until a fenced cell's loans are {@link #reclaimable}. */
    public long reclaimableInMs(int borrower) {
        long leftMs =
                Math.max(0, Fences.runOutAtMs(fences.atMs()[borrower], loans.longestLeaseS(cell, borrower)) - clockMs);
        Terms.Granted term = loans.terms().grantedTo(borrower);
        if (term == null) {
            return leftMs;
        }
        return term.request().pins().stream()
                .filter(pin -> pin.untilMs() != TermRequest.FOR_EVER)
                .mapToLong(pin -> term.untilPassedMs(pin.untilMs(), clockMs))
                .reduce(Math.max(leftMs, term.remainingMs(clockMs)), Math::max);
    }
}
