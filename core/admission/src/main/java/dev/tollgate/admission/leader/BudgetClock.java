package dev.tollgate.admission.leader;

import static dev.tollgate.model.BillingPeriod.DAY;

import dev.tollgate.admission.Message;
import dev.tollgate.admission.state.LeaderContext;
import dev.tollgate.admission.state.ResourceState;
import dev.tollgate.admission.state.ResourceStates;
import dev.tollgate.ledger.Entry;
import dev.tollgate.ledger.LoanRule;
import dev.tollgate.ledger.Spending;
import dev.tollgate.model.FeatureLevel;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Ends a day's bills, in an idle cell too: as soon as every cell has begun the next day, or else a minute into it. The
 * ledger learns the date only from batches, and the next leader checks its own against the last of them.
 */
final class BudgetClock {
    private final LeaderContext context;
    private final ResourceStates states;
    private long endedBefore = Long.MIN_VALUE;
    private boolean uncommitted;

    BudgetClock(LeaderContext context) {
        this.context = context;
        states = context.states();
    }

    void sweep() {
        long nowMs = context.calendar().dateMs();
        long loggedMs = states.ledger().dateMs();
        long day = DAY.at(loggedMs);
        if (uncommitted) {
            return;
        }
        if (context.calendar().isDueAfter(loggedMs)) {
            propose(new Entry.Barrier());
        } else if (DAY.at(nowMs) != day || dayJustBefore(nowMs) != dayJustBefore(loggedMs)) {
            if (budgets().findAny().isPresent()) {
                propose(new Entry.Barrier());
            }
        } else if (dayJustBefore(loggedMs) < day
                && endedBefore != day
                && states.estate().hasLevel(FeatureLevel.OLDEST)
                && context.peers().allSay(gossip -> hasBegun(day, gossip))
                && budgets().anyMatch(budget -> budget.reserved() > 0)) {
            endedBefore = day;
            propose(new Entry.DayBegun(day));
        }
    }

    private static long dayJustBefore(long dateMs) {
        return DAY.at(dateMs - Spending.CLOCK_ERROR_MS);
    }

    private static boolean hasBegun(long day, Message.Gossip gossip) {
        Long theirs = gossip.status() == null ? null : gossip.status().day();
        return theirs != null && theirs >= day;
    }

    private Stream<ResourceState> budgets() {
        return IntStream.range(0, states.count()).mapToObj(states::get).filter(state -> state.rule == LoanRule.BUDGET);
    }

    private void propose(Entry entry) {
        uncommitted = true;
        context.proposals().add(entry, outcome -> uncommitted = false);
    }
}
