package dev.tollgate.admission.state;

import dev.tollgate.admission.Outbox;
import dev.tollgate.ledger.Applied;
import dev.tollgate.ledger.LedgerView;
import dev.tollgate.model.Site;
import dev.tollgate.placement.Policy;

/** What all parts of a leader share during one spell of leadership. It is thrown away with the leader. */
public record LeaderContext(
        String node,
        long epoch,
        Timeline time,
        ResourceStates states,
        Peers peers,
        LiveLeases leases,
        Proposals proposals,
        Beat beat,
        Silences silences,
        AgentClocks agentClocks,
        Calendar calendar,
        GuardedPricing pricing,
        Outbox outbox) {
    public static LeaderContext open(Applied opening, String node, Policy policy, Outbox outbox, long now) {
        LedgerView view = opening.books();
        Timeline time = new Timeline(now);
        ResourceStates states = new ResourceStates(view);
        AgentClocks clocks = new AgentClocks(time);
        Beat beat = new Beat(time);
        return new LeaderContext(
                node,
                opening.epoch(),
                time,
                states,
                new Peers(states, time, opening.epoch()),
                new LiveLeases(opening, states),
                new Proposals(opening.epoch(), time, beat, states, outbox),
                beat,
                new Silences(view.estate(), time),
                clocks,
                new Calendar(
                        view.dateMs(), view.provenDate(), time, () -> (int) states.estate().topology().sites().stream()
                                .filter(site -> site.state() != Site.State.RETIRED)
                                .count()),
                new GuardedPricing(policy, view.estate(), view.cell(), outbox),
                outbox);
    }

    public void register(Parts parts) {
        parts.at(Parts.Moment.AMENDMENT, () -> {
            silences.takeUp(states.estate());
            pricing.amend(states.estate());
            peers.takeUpEstate();
        });
        parts.at(Parts.Moment.RESIGNATION, proposals::abandon);
    }
}
