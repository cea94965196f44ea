package dev.tollgate.ledger;

import dev.tollgate.model.BillingPeriod;
import dev.tollgate.model.Capability;
import dev.tollgate.model.Estate;
import dev.tollgate.model.GuaranteeRaise;
import dev.tollgate.model.Resource;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A cell's committed totals at one moment. Nothing changes them afterwards.
 *
 * @param reservations what this cell's admissions hold, by resource
 * @param clockMs lease time
 * @param dateMs that of the last batch
 * @param provenDate null until one is logged. Budgets go by {@code dateMs} until then.
 * @param replacedLeases how many still keep their room, since their holders may not have heard
 * @param raises the latest first
 */
public record LedgerView(
        Estate estate,
        int cell,
        Totals reservations,
        Loans loans,
        Fences fences,
        long clockMs,
        RunTime runTime,
        long dateMs,
        @Nullable ProvenDate provenDate,
        Tally tally,
        int liveLeases,
        int replacedLeases,
        LogProgress progress,
        Custody custody,
        List<GuaranteeRaise> raises,
        EventDates dates) {
    /** A version that this cell never saw may have raised a capacity, and the next lowered it again. */
    public static boolean mayBeLowered(int resource, Estate before, Estate after) {
        long version = before.charter().version();
        boolean inBetween = before.has(Capability.TOPOLOGY_HISTORY)
                ? after.charter().owners().loweredIn().getOrDefault(resource, 0L) > version
                : after.charter().version() > version + 1;
        return inBetween
                || after.resource(resource).capacity()
                        < before.resource(resource).capacity();
    }

    public long reserved(int resource) {
        return reservations.get(resource);
    }

    /** A copy of them all. */
    public long[] reserved() {
        return reservations.toArray();
    }

    /** That of the latest event. */
    public long lastSeq() {
        return tally.events();
    }

    /** Every period that had ended by this date is surely over. */
    public long earliestDateMs() {
        return provenDate == null ? dateMs : provenDate.bounds().earliestMs();
    }

    public boolean fenced(int other) {
        return fences.has(other);
    }

    /** Whether one of the cell's own resources has more reserved and lent than its lowered capacity. */
    public boolean draining(int resource) {
        return reserved(resource) + loans.outstanding(resource) + custody.withheld(resource)
                > estate.resource(resource).capacity();
    }

    /** What leases of a fenced cell may still hold of its loan. */
    public long stillInUse(int resource, int borrower) {
        return loans.stillInUse(estate, resource, borrower, fences, clockMs);
    }

    /** Whether the resource is a budget of which the fenced cell may have spent some in the present period. */
    public boolean mayHaveSpent(int fenced, Resource resource) {
        BillingPeriod period = BillingPeriod.of(resource.name());
        return period != null && !fences.spentNothingIn(period, fenced, earliestDateMs());
    }

    /** Lease time until none of a fenced cell's loan is {@link #stillInUse}. */
    public long reclaimableInMs(int resource, int borrower) {
        long leftMs = Math.max(
                0,
                Fences.runOutAtMs(fences.atMs()[borrower], loans.longestUnpinnedS(estate, resource, borrower))
                        - clockMs);
        Terms.Granted term = loans.terms().grantedTo(borrower);
        if (term == null) {
            return leftMs;
        }
        return term.request().pins().stream()
                .filter(pin -> pin.resource() == resource && pin.untilMs() != TermRequest.FOR_EVER)
                .mapToLong(pin -> term.untilPassedMs(pin.untilMs(), clockMs))
                .reduce(Math.max(leftMs, term.remainingMs(clockMs)), Math::max);
    }
}
