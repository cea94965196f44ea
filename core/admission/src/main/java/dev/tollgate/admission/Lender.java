package dev.tollgate.admission;

import dev.tollgate.ledger.Loans;
import dev.tollgate.ledger.Terms;
import dev.tollgate.model.FeatureLevel;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The owner's side of loans. It acts on what each borrower last said that it needs, so a lost or repeated message
 * changes nothing.
 */
final class Lender {
    /** All floats together are about this share of what is free, and so shrink to nothing as a resource fills. */
    private static final double FLOAT_SHARE = 0.2;
    /** A float below this share of the capacity is not worth its records. */
    private static final double LEAST_FLOAT = 0.0005;

    private static final double LEAST_TOP_UP = 0.03;

    private final ResourceStates stocks;
    private final LoanCounters counters;
    private final List<Peer> peers;
    private final LentTerms terms;
    private final StandingLoans standing;

    Lender(LeaderContext term, List<Peer> peers) {
        stocks = term.stocks();
        counters = new LoanCounters(term);
        this.peers = peers;
        terms = new LentTerms(term);
        standing = new StandingLoans(term);
        Arrays.stream(owned()).forEach(resource -> recountUse(stocks.get(resource)));
    }

    /** The peer's news has just replaced {@code earlier}. */
    void hear(Peer peer, Message.Demand demand, Message.@Nullable Gossip earlier) {
        terms.hear(peer, demand.term());
        int[] owned = owned();
        Message.Demand before = earlier == null ? null : earlier.asBorrower();
        for (int line = 0; line < Math.min(owned.length, demand.need().length); line++) {
            ResourceState stock = stocks.get(owned[line]);
            // A deposed leader can hear of the return of what only its successor has lent.
            long returned =
                    Math.min(demand.returned()[line], stocks.books().loans().lent(stock.index, peer.cell));
            counters.raiseReturned(stock, peer, returned);
            if (before == null
                    || line >= before.need().length
                    || before.need()[line] != demand.need()[line]
                    || before.warm()[line] != demand.warm()[line]) {
                stocks.touch(stock);
            }
        }
        counters.raiseLongestLease(stocks.cell(), peer.cell, peer, demand.longestLeaseS());
    }

    void fellSilent() {
        Arrays.stream(owned()).forEach(resource -> stocks.touch(stocks.get(resource)));
    }

    /** Takes back what nobody can be using any more. Returns whether lease time must run for what is still out. */
    boolean sweep(Peer peer) {
        standing.sweep();
        boolean mayLapse = terms.sweep(peer);
        return (stocks.books().fenced(peer.cell) && reclaim(peer)) || mayLapse;
    }

    /** A fence also frees the standing shares, and the loans of a cell that never asked for a term. */
    private boolean reclaim(Peer fenced) {
        boolean anyOut = false;
        boolean due = stocks.books().reclaimable(fenced.cell);
        for (int resource : owned()) {
            if (due) {
                counters.raiseReturned(
                        stocks.get(resource), fenced, stocks.ahead().lent(resource, fenced.cell));
            }
            anyOut |= stocks.ahead().outstanding(resource, fenced.cell) > 0;
        }
        return anyOut;
    }

    void recountUse(ResourceState stock) {
        long used = stock.withheld;
        for (Peer peer : peers) {
            used += use(stock, peer);
        }
        stock.usedByOthers = used;
    }

    /** Meets needs, then recalls idle loans if some are left, or else tops up floats. */
    void lend(ResourceState stock) {
        List<Peer> queue = stock.unmetBorrowers;
        for (Peer peer : peers) {
            if (unmet(stock, peer) > 0 && !queue.contains(peer)) {
                queue.add(peer);
            }
        }
        queue.forEach(peer -> grant(stock, peer, unmet(stock, peer)));
        queue.removeIf(peer -> unmet(stock, peer) <= 0);
        recountUse(stock);
        long allowance = allowance(stock);
        for (Peer peer : peers) {
            long idle = outstanding(stock, peer) - use(stock, peer);
            if (inShortage(stock)) {
                peer.urgent |= idle > 0 || queue.contains(peer);
            } else if (idle < allowance / 2 && warm(stock, peer)) {
                grant(stock, peer, allowance - idle);
            }
        }
        if (hasStandingLoans(stock) && !inShortage(stock)) {
            topUpStandingLoans(stock);
        }
    }

    Message.Offer offerTo(Peer peer) {
        int[] owned = owned();
        Loans committed = stocks.books().loans();
        long[] lent = new long[owned.length];
        long[] usedByOthers = new long[owned.length];
        long[] allowance = new long[owned.length];
        long[] levels = new long[owned.length];
        for (int line = 0; line < owned.length; line++) {
            ResourceState stock = stocks.get(owned[line]);
            long ownUse =
                    stock.reserved + stock.earmarked + Math.min(stock.lacking + stock.held, Math.max(0, stock.spare()));
            lent[line] = committed.lent(stock.index, peer.cell);
            usedByOthers[line] = ownUse + stock.usedByOthers - use(stock, peer);
            allowance[line] = allowance(stock);
            levels[line] = hasStandingLoans(stock) ? standingLevel(stock) : 0;
        }
        int[] draining = IntStream.range(0, owned.length)
                .filter(line -> stocks.books().draining(owned[line]))
                .toArray();
        return new Message.Offer(
                lent,
                usedByOthers,
                allowance,
                committed.longestLeaseS(stocks.cell(), peer.cell),
                draining.length == 0 ? null : draining,
                Arrays.stream(levels).anyMatch(level -> level > 0) ? levels : null,
                terms.grantTo(peer));
    }

    private boolean hasStandingLoans(ResourceState stock) {
        return !stocks.estate().isLifted(stock.index)
                && Terms.standingShare(stock.resource) > 0
                && stocks.estate().hasLevel(FeatureLevel.ONE);
    }

    /** A small gap is not worth its records while the level moves with other cells' use. */
    private void topUpStandingLoans(ResourceState quota) {
        long level = standingLevel(quota);
        for (Peer peer : peers) {
            long gap = level - outstanding(quota, peer);
            if (demand(quota, peer) != null && (gap > level * LEAST_TOP_UP || quota.used() == 0)) {
                grant(quota, peer, Math.min(gap, quota.holding() - standing.keptBack(quota)));
            }
        }
    }

    private long standingLevel(ResourceState quota) {
        long[] wants = peers.stream()
                .filter(peer -> demand(quota, peer) != null)
                .mapToLong(peer ->
                        outstanding(quota, peer) + unmet(quota, peer) + (warm(quota, peer) ? allowance(quota) : 0))
                .toArray();
        long outOfReach = peers.stream()
                .filter(peer -> demand(quota, peer) == null)
                .mapToLong(peer -> outstanding(quota, peer))
                .sum();
        return standing.level(quota, wants, outOfReach);
    }

    private void grant(ResourceState stock, Peer peer, long wanted) {
        long amount = Math.min(wanted, stock.spare() - stock.lacking - stock.held);
        if (amount > 0) {
            counters.raiseLent(stock, peer, stocks.ahead().lent(stock.index, peer.cell) + amount);
        }
    }

    private boolean inShortage(ResourceState stock) {
        return stock.lacking > 0 || !stock.unmetBorrowers.isEmpty();
    }

    private long allowance(ResourceState stock) {
        if (stocks.estate().isLifted(stock.index)) {
            return 0; // If the quota came back, a query that was planned without it would pass on that loan.
        }
        long share = (long) (FLOAT_SHARE * stock.free() / peers.size());
        return inShortage(stock) || share < LEAST_FLOAT * stock.capacity() ? 0 : share;
    }

    /** All that a silent cell holds counts as used, since none of it can be recalled. */
    private long use(ResourceState stock, Peer peer) {
        Message.Demand demand = demand(stock, peer);
        long outstanding = outstanding(stock, peer);
        return demand == null ? outstanding : Math.min(outstanding, demand.need()[stock.line]);
    }

    private long unmet(ResourceState stock, Peer peer) {
        Message.Demand demand = demand(stock, peer);
        return demand == null ? 0 : demand.need()[stock.line] - outstanding(stock, peer);
    }

    private boolean warm(ResourceState stock, Peer peer) {
        Message.Demand demand = demand(stock, peer);
        return demand != null && demand.warm()[stock.line];
    }

    private Message.@Nullable Demand demand(ResourceState stock, Peer peer) {
        Message.Gossip news = peer.current();
        return news == null
                        || terms.lapsed(peer)
                        || stock.line >= news.asBorrower().need().length
                ? null
                : news.asBorrower();
    }

    private long outstanding(ResourceState stock, Peer peer) {
        return stocks.ahead().outstanding(stock.index, peer.cell);
    }

    private int[] owned() {
        return stocks.ownedBy(stocks.cell());
    }
}
