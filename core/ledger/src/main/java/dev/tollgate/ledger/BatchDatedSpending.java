package dev.tollgate.ledger;

import static java.util.Objects.requireNonNull;

import dev.tollgate.ledger.Spending.Spent;
import dev.tollgate.model.BillingPeriod;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The retired rule for {@link Spending}, in which the date on each batch ends the days. It applies a log up to its first
 * {@link Entry.DateProven}, so it must never change.
 */
final class BatchDatedSpending {
    private final Accounts accounts;
    private final Map<Integer, Spent> byResource = new TreeMap<>();

    /** The days of the last batch, and of a minute before it. Nothing changes until one of them does. */
    private long day = Long.MIN_VALUE;

    private long dayJustBefore;

    BatchDatedSpending(List<Spent> stored, Accounts accounts) {
        this.accounts = accounts;
        for (Spent spent : stored) {
            byResource.put(spent.resource(), spent);
            accounts.reserve(Claims.of(spent.resource(), spent.amount() + spent.earlier()));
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
                    (old, more) -> new Spent(resource, old.period(), old.amount() + more.amount(), old.earlier()));
        }
    }

    void moveTo(long timeMs) {
        long today = BillingPeriod.DAY.at(timeMs);
        long justBefore = BillingPeriod.DAY.at(timeMs - Spending.CLOCK_ERROR_MS);
        if (today != day || justBefore != dayJustBefore) {
            day = today;
            dayJustBefore = justBefore;
            byResource.replaceAll((resource, spent) -> movedTo(spent, timeMs));
            byResource.values().removeIf(spent -> spent.amount() + spent.earlier() == 0);
        }
    }

    void begunEverywhere(long begun) {
        if (begun == day) {
            byResource.replaceAll((resource, spent) -> withoutEarlier(spent));
            byResource.values().removeIf(spent -> spent.amount() == 0);
        }
    }

    /** A date that goes back releases nothing. One that was far ahead must not hold the bills until it comes. */
    private Spent movedTo(Spent spent, long timeMs) {
        BillingPeriod period = periodOf(spent.resource());
        long now = period.at(timeMs);
        Spent moved = now > spent.period()
                ? new Spent(spent.resource(), now, 0, spent.earlier() + spent.amount())
                : new Spent(spent.resource(), Math.min(spent.period(), now + 1), spent.amount(), spent.earlier());
        return moved.earlier() == 0 || period.at(timeMs - Spending.CLOCK_ERROR_MS) < moved.period()
                ? moved
                : withoutEarlier(moved);
    }

    private Spent withoutEarlier(Spent spent) {
        accounts.release(Claims.of(spent.resource(), spent.earlier()));
        return new Spent(spent.resource(), spent.period(), spent.amount(), 0);
    }

    private BillingPeriod periodOf(int resource) {
        return requireNonNull(
                BillingPeriod.of(accounts.estate().resource(resource).name()));
    }
}
