package dev.tollgate.admission.state;

import dev.tollgate.admission.Outbox;
import dev.tollgate.admission.scheduling.GuardedPricing;
import dev.tollgate.admission.scheduling.TimeoutPolicy;
import dev.tollgate.ledger.Applied;
import dev.tollgate.ledger.LedgerView;
import dev.tollgate.placement.Policy;

/** What all parts of a leader share during one spell of leadership. It is thrown away with the leader. */
public record LeaderContext(
        String node,
        long epoch,
        Timeline time,
        ResourceStates states,
        LiveLeases leases,
        Proposals proposals,
        TimeoutPolicy timeouts,
        GuardedPricing pricing,
        Outbox outbox) {
    public static LeaderContext open(Applied opening, String node, Policy policy, Outbox outbox, long now) {
        LedgerView view = opening.books();
        Timeline time = new Timeline(now);
        ResourceStates states = new ResourceStates(view);
        keepFloats(states, now);
        return new LeaderContext(
                node,
                opening.epoch(),
                time,
                states,
                new LiveLeases(opening),
                new Proposals(opening.epoch(), time, states, outbox),
                new TimeoutPolicy(states, time),
                new GuardedPricing(policy, view.estate(), view.cell(), outbox),
                outbox);
    }

    /** The last leader had use for what it borrowed. Handing that back would make the election's backlog borrow it anew. */
    private static void keepFloats(ResourceStates states, long now) {
        for (int resource = 0; resource < states.count(); resource++) {
            ResourceState state = states.get(resource);
            if (!state.owned && state.onLoan > 0) {
                state.lastBookedAt = now;
            }
        }
    }
}
