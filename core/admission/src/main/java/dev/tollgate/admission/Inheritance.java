package dev.tollgate.admission;

import dev.tollgate.ledger.Custody;
import dev.tollgate.ledger.Entry;
import dev.tollgate.ledger.LedgerView;
import dev.tollgate.model.Estate;
import dev.tollgate.model.FeatureLevel;
import dev.tollgate.model.Ownership;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Takes into use what a new version has given the cell: new sites and links, and resources that have moved. It rests on
 * figures that only fall, since a cell that has logged a move reserves nothing more under the old index.
 */
final class Inheritance {
    private final LeaderContext term;
    private final ResourceStates stocks;
    private final List<Peer> peers;
    private int uncommitted;

    Inheritance(LeaderContext term, List<Peer> peers) {
        this.term = term;
        this.peers = peers;
        stocks = term.stocks();
    }

    /** By move, what this cell answers for under the old index: its reservations, and its loans if it was the owner. */
    long[] formerUse() {
        return stocks.estate().moves().stream().mapToLong(this::ownUse).toArray();
    }

    /** Returns whether something is withheld that time alone may free. */
    boolean sweep() {
        LedgerView books = stocks.books();
        Estate estate = books.estate();
        if (uncommitted == 0
                && estate.hasLevel(FeatureLevel.ONE)
                && books.custody().settledResources() < estate.resourceCount()
                && allHaveThisVersion()) {
            propose(new Entry.Settle(estate.siteCount(), estate.resourceCount()));
        }
        Map<Integer, Long> bounds = new TreeMap<>();
        boolean timed = false;
        for (int number = 0; number < estate.moves().size(); number++) {
            Ownership.Move move = estate.moves().get(number);
            int heir = estate.successor(move.from());
            if (books.custody().withheld(heir) > 0 && heir < books.custody().settledResources()) {
                bounds.merge(heir, mostInUse(number, heir), Inheritance::sum);
                timed |= books.fenced(move.formerOwner());
            }
        }
        if (uncommitted == 0) {
            bounds.forEach((heir, bound) -> {
                if (bound < books.custody().withheld(heir)) {
                    propose(new Entry.Withhold(heir, bound));
                }
            });
        }
        return timed;
    }

    boolean allHaveThisVersion() {
        return peers.stream()
                .allMatch(peer -> stocks.books().fenced(peer.cell)
                        || (peer.news != null
                                && peer.news.charterVersion()
                                        == stocks.estate().charter().version()));
    }

    /** The former owner knows of all use. Without it, every cell must speak for itself, and the fenced ones be outwaited. */
    private long mostInUse(int number, int heir) {
        Ownership.Move move = stocks.estate().moves().get(number);
        long byOwner = reported(move.formerOwner(), number);
        if (!stocks.books().fenced(move.formerOwner())) {
            return byOwner;
        }
        long byAll = IntStream.range(0, stocks.estate().cellCount())
                .mapToLong(cell -> outwaited(cell, heir) ? 0 : reported(cell, number))
                .reduce(0, Inheritance::sum);
        return Math.min(byOwner, byAll);
    }

    /** The extra hundredth and second allow for clock rates and ticks. */
    private boolean outwaited(int cell, int heir) {
        LedgerView books = stocks.books();
        if (!books.fenced(cell)) {
            return false;
        }
        long leasesEndInS = stocks.estate().moveTo(heir).leasesEndInS();
        long since = Math.max(books.fencedAtMs()[cell], books.custody().inheritedAtMs()[heir]);
        return books.clockMs() >= since + leasesEndInS * 1010 + 1000;
    }

    private long reported(int cell, int number) {
        if (cell == stocks.cell()) {
            return ownUse(stocks.estate().moves().get(number));
        }
        Message.Gossip news = peers.get(cell < stocks.cell() ? cell : cell - 1).news;
        Message.Status status = news == null || stocks.books().fenced(cell) ? null : news.status();
        return status == null || number >= status.formerUse().length ? Custody.EVERYTHING : status.formerUse()[number];
    }

    private long ownUse(Ownership.Move move) {
        LedgerView books = stocks.books();
        return books.reserved()[move.from()]
                + (move.formerOwner() == books.cell() ? books.loans().outstanding(move.from()) : 0);
    }

    private void propose(Entry entry) {
        uncommitted++;
        term.proposals().add(entry, outcome -> uncommitted--);
    }

    private static long sum(long one, long other) {
        return Math.min(Custody.EVERYTHING, one + other);
    }
}
