package dev.tollgate.ledger;

import static java.util.Objects.requireNonNull;

import dev.tollgate.model.BillingPeriod;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What this cell has spent of tenants' budgets. A bill is reserved like any claim, on a loan if the budget is another
 * cell's. It is not released with its lease, but once the log proves that the last period in which it can have been made
 * is over. So a bill that is made while the day is in doubt counts in every day that it might be.
 */
public final class Spending {
    /** The last period's bills stay reserved this far into the next, unless every cell is known to have begun that. */
    public static final long CLOCK_ERROR_MS = 60_000;

    /**
     * One budget's bills. It is a stored format.
     *
     * @param period the last in which they can have been made
     * @param earlier only under {@link BatchDatedSpending}: those of earlier periods that are not released yet
     */
    public record Spent(int resource, long period, long amount, long earlier) {}

    private record Account(int resource, long period) {}

    private final Accounts accounts;
    private final Map<Account, Long> bills =
            new TreeMap<>(Comparator.comparingInt(Account::resource).thenComparingLong(Account::period));

    /** Null once the log has proven a date. */
    private @Nullable BatchDatedSpending retired;

    Spending(List<Spent> stored, Accounts accounts) {
        this.accounts = accounts;
        if (accounts.provenDate() == null) {
            retired = new BatchDatedSpending(stored, accounts);
        } else {
            for (Spent spent : stored) {
                count(spent.resource, spent.period, spent.amount);
                accounts.reserve(Claims.of(spent.resource, spent.amount));
            }
        }
    }

    List<Spent> stored() {
        return retired != null
                ? retired.stored()
                : bills.entrySet().stream()
                        .map(bill -> new Spent(bill.getKey().resource, bill.getKey().period, bill.getValue(), 0))
                        .toList();
    }

    void add(Claims bill, long timeMs) {
        if (retired != null) {
            retired.add(bill, timeMs);
            return;
        }
        accounts.reserve(bill);
        for (int claim = 0; claim < bill.size(); claim++) {
            int resource = bill.resources()[claim];
            count(resource, periodOf(resource).at(accounts.latestDateMs()), bill.amounts()[claim]);
        }
    }

    /** Takes back some of the bills that were counted in that day, unless it is over. */
    void refund(Claims bill, long day) {
        for (int claim = 0; claim < bill.size(); claim++) {
            Account account = new Account(bill.resources()[claim], day);
            long amount = Math.min(bill.amounts()[claim], bills.getOrDefault(account, 0L));
            bills.computeIfPresent(account, (same, sum) -> sum == amount ? null : sum - amount);
            accounts.release(Claims.of(account.resource, amount));
        }
    }

    /** Takes the date of a batch, which only the retired rule goes by. */
    void moveTo(long timeMs) {
        if (retired != null) {
            retired.moveTo(timeMs);
        }
    }

    void prove(ProvenDate date) {
        accounts.prove(date);
        List<Spent> before = stored();
        retired = null;
        bills.clear();
        for (Spent spent : before) {
            // No bill was made later than now, which settles those that were made in doubt.
            long latest = periodOf(spent.resource).at(date.bounds().latestMs());
            count(spent.resource, Math.min(spent.period, latest), spent.amount);
            count(spent.resource, Math.min(spent.period - 1, latest), spent.earlier);
        }
        releaseBefore(date.bounds().earliestMs() - CLOCK_ERROR_MS);
    }

    void begunEverywhere(long day) {
        if (retired != null) {
            retired.begunEverywhere(day);
        } else {
            releaseBefore(Math.min(Duration.ofDays(day).toMillis(), accounts.earliestDateMs()));
        }
    }

    /** Releases the bills of the periods that had ended by that date. */
    private void releaseBefore(long dateMs) {
        for (Spent spent : stored()) {
            if (spent.period < periodOf(spent.resource).at(dateMs)) {
                bills.remove(new Account(spent.resource, spent.period));
                accounts.release(Claims.of(spent.resource, spent.amount));
            }
        }
    }

    private void count(int resource, long period, long amount) {
        if (amount > 0) {
            bills.merge(new Account(resource, period), amount, Long::sum);
        }
    }

    private BillingPeriod periodOf(int resource) {
        return requireNonNull(
                BillingPeriod.of(accounts.estate().resource(resource).name()));
    }
}
