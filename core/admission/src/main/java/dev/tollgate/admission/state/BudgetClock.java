package dev.tollgate.admission.state;

import dev.tollgate.ledger.Entry;

/** The ledger learns the date only from batches. This sends it some, so that an idle cell too releases last period's bills. */
public final class BudgetClock {
    private static final long PERIOD = 10 * Timeline.SECOND;

    private BudgetClock() {}

    public static void start(LeaderContext context) {
        context.time().at(context.time().now() + PERIOD, () -> {
            if (holdsBills(context.states())) {
                context.proposals().add(new Entry.Barrier(), outcome -> {});
            }
            start(context);
        });
    }

    private static boolean holdsBills(ResourceStates states) {
        for (int resource = 0; resource < states.count(); resource++) {
            if (states.get(resource).reserved > 0
                    && states.get(resource).resource.isBudget()) {
                return true;
            }
        }
        return false;
    }
}
