package dev.tollgate.admission;

import dev.tollgate.ledger.Applied;
import dev.tollgate.ledger.Books;
import dev.tollgate.planner.Policy;
import dev.tollgate.planner.Pricing;

/** What all parts of a leader share during one spell of leadership. It is thrown away with the leader. */
record Term(
        String node,
        long epoch,
        Timeline time,
        Stocks stocks,
        Proposals proposals,
        Patience patience,
        Pricing pricing,
        Outbox outbox) {
    static Term open(Applied opening, String node, Policy policy, Outbox outbox, long now) {
        Books books = opening.books();
        Timeline time = new Timeline(now);
        Stocks stocks = new Stocks(books);
        keepFloats(stocks, now);
        return new Term(
                node,
                opening.epoch(),
                time,
                stocks,
                new Proposals(opening.epoch(), time, outbox),
                new Patience(books, time),
                policy.start(books.estate(), books.cell()),
                outbox);
    }

    /** The last leader had use for what it borrowed. Handing that back would make the election's backlog borrow it anew. */
    private static void keepFloats(Stocks stocks, long now) {
        for (int resource = 0; resource < stocks.count(); resource++) {
            Stock stock = stocks.get(resource);
            if (!stock.owned && stock.onLoan > 0) {
                stock.lastBookedAt = now;
            }
        }
    }
}
