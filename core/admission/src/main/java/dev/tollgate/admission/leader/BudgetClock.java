package dev.tollgate.admission.leader;

import dev.tollgate.admission.state.LeaderContext;
import dev.tollgate.admission.state.ResourceStates;
import dev.tollgate.admission.state.Timeline;
import dev.tollgate.ledger.Entry;
import dev.tollgate.ledger.LoanRule;

/** The ledger learns the date only from batches. This sends it some, so that an idle cell too releases last period's bills. */
final class BudgetClock {
    private static final long PERIOD = 10 * Timeline.SECOND;

    private BudgetClock() {}

    static void start(LeaderContext context) {
        context.time().at(context.time().now() + PERIOD, () -> {
            if (holdsBills(context.states())) {
                context.proposals().add(new Entry.Barrier(), outcome -> {});
            }
            start(context);
        });
    }

    private static boolean holdsBills(ResourceStates states) {
        for (int resource = 0; resource < states.count(); resource++) {
            if (states.get(resource).reserved() > 0 && states.get(resource).rule == LoanRule.BUDGET) {
                return true;
            }
        }
        return false;
    }
}
