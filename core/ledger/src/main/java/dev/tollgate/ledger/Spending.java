package dev.tollgate.ledger;

import static java.util.Objects.requireNonNull;

import dev.tollgate.model.BillingPeriod;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What this cell has spent of tenants' budgets. A bill is reserved like any claim, on a loan if the budget is another
 * cell's. It is released when its day or month is over, and not with its lease.
 */
public final class Spending {
    /** The last period's bills stay reserved this far into the next, unless every cell is known to have begun that. */
    public static final long CLOCK_ERROR_MS = 60_000;

    /**
     * One budget's bills. It is a stored format.
     *
     * @param earlier those of earlier periods that are not released yet
     */
    public record Spent(int resource, long period, long amount, long earlier) {}

    private final Accounts accounts;
    private final Map<Integer, Spent> byResource = new TreeMap<>();

    /** The days of the last batch, and of a minute before it. Nothing changes until one of them does. */
    private long day = Long.MIN_VALUE;

    private long dayJustBefore;

    Spending(List<Spent> stored, Accounts accounts) {
        this.accounts = accounts;
        for (Spent spent : stored) {
            byResource.put(spent.resource, spent);
            accounts.reserve(Claims.of(spent.resource, spent.amount + spent.earlier));
        }
    }

    List<Spent> stored() {
        return List.copyOf(byResource.values());
    }

    void add(Claims bill, long timeMs) {
        accounts.reserve(bill);
        for (int claim = 0; claim < bill.size(); claim++) {
            int resource = bill.resources()[claim];
            byResource.merge(
                    resource,
                    new Spent(resource, periodOf(resource).at(timeMs), bill.amounts()[claim], 0),
                    (old, more) -> new Spent(resource, old.period, old.amount + more.amount, old.earlier));
        }
    }

    void moveTo(long timeMs) {
        long today = BillingPeriod.DAY.at(timeMs);
        long justBefore = BillingPeriod.DAY.at(timeMs - CLOCK_ERROR_MS);
        if (today != day || justBefore != dayJustBefore) {
            day = today;
            dayJustBefore = justBefore;
            byResource.replaceAll((resource, spent) -> movedTo(spent, timeMs));
            byResource.values().removeIf(spent -> spent.amount + spent.earlier == 0);
        }
    }

    void begunEverywhere(long begun) {
        if (begun == day) {
            byResource.replaceAll((resource, spent) -> withoutEarlier(spent));
            byResource.values().removeIf(spent -> spent.amount == 0);
        }
    }

    /** A date that goes back releases nothing. One that was far ahead must not hold the bills until it comes. */
    private Spent movedTo(Spent spent, long timeMs) {
        BillingPeriod period = periodOf(spent.resource);
        long now = period.at(timeMs);
        Spent moved = now > spent.period
                ? new Spent(spent.resource, now, 0, spent.earlier + spent.amount)
                : new Spent(spent.resource, Math.min(spent.period, now + 1), spent.amount, spent.earlier);
        return moved.earlier == 0 || period.at(timeMs - CLOCK_ERROR_MS) < moved.period ? moved : withoutEarlier(moved);
    }

    private Spent withoutEarlier(Spent spent) {
        accounts.release(Claims.of(spent.resource, spent.earlier));
        return new Spent(spent.resource, spent.period, spent.amount, 0);
    }

    private BillingPeriod periodOf(int resource) {
        return requireNonNull(
                BillingPeriod.of(accounts.estate().resource(resource).name()));
    }
}
