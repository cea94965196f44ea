package dev.tollgate.simulation.invariants;

import static java.util.Objects.requireNonNull;

import dev.tollgate.model.BillingPeriod;
import dev.tollgate.model.Event;
import java.util.HashMap;
import java.util.Map;

/**
 * No day's or month's budget is given out twice: the bills that were truly made in it fit, over all cells. It goes by
 * the world's clock alone, whatever dates the leaders and ledgers had.
 */
public final class BudgetsHoldByTrueTime implements Invariant {
    /** A bill this close to midnight may count in either day, since a monotonic clock's short jumps go unnoticed. */
    private static final long SLACK_MS = 3000;

    /** While the date on a batch ends the days, that may be this wrong. */
    private static final long SLACK_BEFORE_THE_UPGRADE_MS = 30_000;

    private record Budget(String name, long period) {}

    private final Capacities capacities;
    private final Dates dates;
    private final Bills bills;
    private final Map<Budget, Long> spent = new HashMap<>();

    BudgetsHoldByTrueTime(Capacities capacities, Bills bills, Dates dates) {
        this.capacities = capacities;
        this.dates = dates;
        this.bills = bills;
        capacities.onNewQuota(name -> spent.keySet().removeIf(budget -> budget.name.equals(name)));
    }

    @Override
    public void recorded(int cell, Event event) {
        Bills.Bill bill = bills.of(cell, event);
        long slackMs = dates.provenIn(cell) == null ? SLACK_BEFORE_THE_UPGRADE_MS : SLACK_MS;
        bill.byBudget().forEach((budget, amount) -> spend(bill.name(), budget, amount, slackMs));
    }

    private void spend(String id, String name, long bill, long slackMs) {
        BillingPeriod kind = requireNonNull(BillingPeriod.of(name));
        long period = kind.at(dates.trueMsOf(id) - slackMs);
        if (period != kind.at(dates.trueMsOf(id) + slackMs)) {
            return;
        }
        long total = spent.merge(new Budget(name, period), bill, Long::sum);
        long limit = capacities.limitFor(id, name);
        if (total > limit) {
            throw new Violation(
                    this,
                    "%s takes %s to %d millionths of a dollar in one true period, of %d"
                            .formatted(id, name, total, limit));
        }
    }
}
