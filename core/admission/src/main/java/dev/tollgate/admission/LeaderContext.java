package dev.tollgate.admission;

import dev.tollgate.ledger.Applied;
import dev.tollgate.ledger.LedgerView;
import dev.tollgate.placement.Policy;

/** What all parts of a leader share during one spell of leadership. It is thrown away with the leader. */
record LeaderContext(
        String node,
        long epoch,
        Timeline time,
        ResourceStates stocks,
        LiveLeases leases,
        Proposals proposals,
        TimeoutPolicy timeouts,
        GuardedPricing pricing,
        Outbox outbox) {
    static LeaderContext open(Applied opening, String node, Policy policy, Outbox outbox, long now) {
        LedgerView books = opening.books();
        Timeline time = new Timeline(now);
        ResourceStates stocks = new ResourceStates(books);
        keepFloats(stocks, now);
        return new LeaderContext(
                node,
                opening.epoch(),
                time,
                stocks,
                new LiveLeases(opening),
                new Proposals(opening.epoch(), time, stocks, outbox),
                new TimeoutPolicy(stocks, time),
                new GuardedPricing(policy, books.estate(), books.cell(), outbox),
                outbox);
    }

    /** The last leader had use for what it borrowed. Handing that back would make the election's backlog borrow it anew. */
    private static void keepFloats(ResourceStates stocks, long now) {
        for (int resource = 0; resource < stocks.count(); resource++) {
            ResourceState stock = stocks.get(resource);
            if (!stock.owned && stock.onLoan > 0) {
                stock.lastBookedAt = now;
            }
        }
    }
}
