package dev.tollgate.admission;

import dev.tollgate.ledger.TermRequest;
import dev.tollgate.model.Resource;
import java.util.Arrays;

/** The borrower's side of loans: it says what it needs, logs what it is lent, and returns what it may not keep idle. */
final class Borrower {
    /** A float is kept for this long after the resource was last booked. */
    private static final long WARM_TIME = 60 * Timeline.SECOND;
    /** Outlasts the owner's election. After that, it may have closed a site without this cell's hearing of it. */
    static final long TRUST_TIME = 5 * Timeline.SECOND;

    private final ResourceStates stocks;
    private final Timeline time;
    private final LoanCounters counters;
    private final BorrowedTerms terms;

    Borrower(LeaderContext term) {
        stocks = term.stocks();
        time = term.time();
        counters = new LoanCounters(term);
        terms = new BorrowedTerms(term);
    }

    BorrowedTerms terms() {
        return terms;
    }

    void hear(Peer owner, Message.Gossip news) {
        Message.Offer offer = news.asOwner();
        TermRequest grantedBefore = owner.termGranted;
        terms.hear(owner, offer);
        int[] resources = stocks.ownedBy(owner.cell);
        for (int line = 0; line < Math.min(resources.length, offer.lent().length); line++) {
            ResourceState stock = stocks.get(resources[line]);
            counters.raiseLent(stock, owner, offer.lent()[line]);
            boolean inDoubt = news.charterVersion() < stock.loweredInVersion
                    || (offer.draining() != null && Arrays.binarySearch(offer.draining(), line) >= 0);
            if (stock.ownerSilent
                    || stock.loanInDoubt != inDoubt
                    || stock.usedByOthers != offer.usedByOthers()[line]
                    || surplus(stock, offer) > 0) {
                stock.loanInDoubt = inDoubt;
                stock.ownerSilent = false;
                stock.usedByOthers = offer.usedByOthers()[line];
                stocks.touch(stock);
            }
        }
        counters.raiseLongestLease(owner.cell, stocks.cell(), owner, offer.longestLeaseS());
        terms.openShares(owner, grantedBefore);
    }

    void fellSilent(Peer owner) {
        for (int resource : stocks.ownedBy(owner.cell)) {
            ResourceState stock = stocks.get(resource);
            boolean inDoubt = stock.loanInDoubt
                    || (time.now() - owner.heardAt > TRUST_TIME && stock.resource.kind() != Resource.Kind.QUOTA);
            if (!stock.ownerSilent || stock.loanInDoubt != inDoubt) {
                stock.loanInDoubt = inDoubt;
                stock.ownerSilent = true;
                stocks.touch(stock);
            }
        }
    }

    /** Asks at once if the need has risen past the loan, and returns what is left over. */
    void settle(ResourceState stock, Peer owner) {
        owner.urgent |= stock.lacking > 0 && stock.need() != stock.needAsked;
        Message.Gossip news = owner.current();
        if (news != null && stock.line < news.asOwner().allowance().length) {
            counters.raiseReturned(
                    stock, owner, stocks.ahead().returned(stock.index, stocks.cell()) + surplus(stock, news.asOwner()));
        }
    }

    Message.Demand demandOn(Peer owner) {
        int[] resources = stocks.ownedBy(owner.cell);
        long[] returned = new long[resources.length];
        long[] need = new long[resources.length];
        boolean[] warm = new boolean[resources.length];
        double longestLeaseS = 0;
        for (int line = 0; line < resources.length; line++) {
            ResourceState stock = stocks.get(resources[line]);
            returned[line] = stocks.books().loans().returned(stock.index, stocks.cell());
            need[line] = stock.need();
            stock.needAsked = stock.lacking > 0 ? stock.need() : 0;
            warm[line] = warm(stock);
            for (ResourceState.Shortfall shortfall : stock.shortfalls) {
                longestLeaseS = Math.max(
                        longestLeaseS, shortfall.booking().attempt.query.leaseS());
            }
        }
        return new Message.Demand(
                returned, need, warm, terms.inUse() ? 0 : (long) Math.ceil(longestLeaseS), terms.requestTo(owner));
    }

    /** The owner tops a float up at half its allowance, and it is trimmed at one and a half, so few records are written. */
    private long surplus(ResourceState stock, Message.Offer offer) {
        long keep = warm(stock) ? offer.allowance()[stock.line] : 0;
        long idle = stock.onLoan - stock.need();
        long aboveStanding = stock.onLoan - (offer.standing() == null ? 0 : offer.standing()[stock.line]);
        return idle > keep + keep / 2 ? Math.max(0, Math.min(idle - keep, aboveStanding)) : 0;
    }

    private boolean warm(ResourceState stock) {
        return time.now() - stock.lastBookedAt < WARM_TIME;
    }
}
