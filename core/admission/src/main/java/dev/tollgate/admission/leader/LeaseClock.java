package dev.tollgate.admission.leader;

import dev.tollgate.admission.state.LeaderContext;
import dev.tollgate.admission.state.Proposals;
import dev.tollgate.admission.state.ResourceStates;
import dev.tollgate.admission.state.Timeline;
import dev.tollgate.ledger.Entry;
import dev.tollgate.ledger.LedgerView;
import dev.tollgate.model.FeatureLevel;

/** Moves lease time on through the log. With one tick uncommitted at a time, it never runs faster than real time. */
final class LeaseClock {
    private static final long PERIOD = 200 * Timeline.MILLISECOND;

    private final Timeline time;
    private final Proposals proposals;
    private final ResourceStates states;
    private long countedTo;
    private boolean uncommitted;

    LeaseClock(LeaderContext context) {
        time = context.time();
        proposals = context.proposals();
        states = context.states();
        countedTo = time.now();
    }

    /** A cell in which nothing can run out writes no ticks. Nor does one whose holders cannot renew yet. */
    void tickIfDue(boolean forOtherCells, boolean refusesRenewals) {
        long elapsed = time.now() - countedTo;
        if (uncommitted || elapsed < PERIOD) {
            return;
        }
        countedTo = time.now();
        LedgerView ledger = states.ledger();
        if ((forOtherCells || ledger.liveLeases() + ledger.replacedLeases() > 0)
                && !refusesRenewals
                && ledger.estate().hasLevel(FeatureLevel.OLDEST)) {
            uncommitted = true;
            proposals.add(new Entry.Tick(elapsed / Timeline.MILLISECOND), outcome -> uncommitted = false);
        }
    }
}
