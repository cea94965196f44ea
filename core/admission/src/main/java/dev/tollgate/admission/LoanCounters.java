package dev.tollgate.admission;

import dev.tollgate.ledger.Entry;
import dev.tollgate.ledger.Loans;
import dev.tollgate.ledger.Outcome;
import java.util.Arrays;

/** Proposes a rise of a loan's counter, and plans ahead on it. Both owner and borrower use it. */
final class LoanCounters {
    private final ResourceStates stocks;
    private final Proposals proposals;

    LoanCounters(LeaderContext term) {
        stocks = term.stocks();
        proposals = term.proposals();
    }

    /** The other side is told once the counter is committed, if this side is the one that decides it. */
    void raiseLent(ResourceState stock, Peer other, long total) {
        int borrower = borrower(stock, other);
        if (total <= stocks.ahead().lent(stock.index, borrower)) {
            return;
        }
        stocks.ahead().setLent(stock.index, borrower, total);
        stocks.recountLoans(stock);
        proposals.add(new Entry.Lent(stock.index, borrower, total), outcome -> {
            other.urgent |= stock.owned;
            reconcile(stock, borrower, outcome);
        });
    }

    void raiseReturned(ResourceState stock, Peer other, long total) {
        int borrower = borrower(stock, other);
        if (total <= stocks.ahead().returned(stock.index, borrower)) {
            return;
        }
        stocks.ahead().setReturned(stock.index, borrower, total);
        stocks.recountLoans(stock);
        proposals.add(new Entry.Returned(stock.index, borrower, total), outcome -> {
            other.urgent |= !stock.owned;
            reconcile(stock, borrower, outcome);
        });
    }

    void raiseLongestLease(int owner, int borrower, Peer other, long seconds) {
        if (seconds > stocks.ahead().longestLeaseS(owner, borrower)) {
            stocks.ahead().setLongestLeaseS(owner, borrower, seconds);
            Arrays.stream(stocks.ownedBy(owner)).forEach(resource -> stocks.touch(stocks.get(resource)));
            proposals.add(new Entry.LongestLease(owner, borrower, seconds), outcome -> other.urgent = true);
        }
    }

    /** Proposes a write-off, or that one was heard of. Only the ledger works out what it does to the counters. */
    void writeOff(Entry entry, int owner, Peer other, Runnable then) {
        proposals.add(entry, outcome -> {
            for (int resource : stocks.ownedBy(owner)) {
                ResourceState stock = stocks.get(resource);
                reconcile(stock, borrower(stock, other), new Outcome.Done());
                stocks.touch(stock);
            }
            other.urgent = true;
            then.run();
        });
    }

    /** A grant is refused if a lower capacity or a fence got into the log before it. The plan then falls back. */
    private void reconcile(ResourceState stock, int borrower, Outcome outcome) {
        Loans committed = stocks.books().loans();
        Loans ahead = stocks.ahead();
        long lent = committed.lent(stock.index, borrower);
        long returned = committed.returned(stock.index, borrower);
        if (outcome instanceof Outcome.Refused
                || lent > ahead.lent(stock.index, borrower)
                || returned > ahead.returned(stock.index, borrower)) {
            ahead.setLent(stock.index, borrower, lent);
            ahead.setReturned(stock.index, borrower, returned);
            stocks.recountLoans(stock);
        }
    }

    private int borrower(ResourceState stock, Peer other) {
        return stock.owned ? other.cell : stocks.cell();
    }
}
