package dev.tollgate.admission.leader;

import dev.tollgate.admission.state.LeaderContext;
import dev.tollgate.admission.state.Parts;
import dev.tollgate.ledger.Entry;

/**
 * Replicas may have parted under a release that kept no digest of the history. So the leader has them all read those events
 * again, a few at a time, and any difference then shows in their ledgers' digests.
 */
final class OldEvents {
    private static final int EVENTS_PER_SWEEP = 500;

    private final LeaderContext context;
    private boolean underWay;

    OldEvents(LeaderContext context) {
        this.context = context;
    }

    void register(Parts parts) {
        parts.at(Parts.Moment.SWEEP, () -> {
            if (!underWay && context.states().ledger().progress().undigestedEvents() > 0) {
                underWay = true;
                context.proposals().add(new Entry.DigestOldEvents(EVENTS_PER_SWEEP), outcome -> underWay = false);
            }
        });
    }
}
