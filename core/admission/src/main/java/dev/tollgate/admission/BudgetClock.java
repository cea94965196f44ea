package dev.tollgate.admission;

import dev.tollgate.ledger.Entry;

/** The ledger learns the date only from batches. This sends it some, so that an idle cell too releases last period's bills. */
final class BudgetClock {
    private static final long PERIOD = 10 * Timeline.SECOND;

    private BudgetClock() {}

    static void start(LeaderContext term) {
        term.time().at(term.time().now() + PERIOD, () -> {
            if (holdsBills(term.stocks())) {
                term.proposals().add(new Entry.Barrier(), outcome -> {});
            }
            start(term);
        });
    }

    private static boolean holdsBills(ResourceStates stocks) {
        for (int resource = 0; resource < stocks.count(); resource++) {
            if (stocks.get(resource).reserved > 0
                    && stocks.get(resource).resource.isBudget()) {
                return true;
            }
        }
        return false;
    }
}
