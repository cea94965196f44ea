package dev.tollgate.admission;

import dev.tollgate.ledger.Entry;
import dev.tollgate.ledger.LedgerView;
import dev.tollgate.model.ClusterConfig;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A leader's dealings with the other cells: news in and out, which carries loans, prices, the topology and fences. */
final class Exchange {
    /** Urgent news to one cell is spaced by this much for each cell there is, which caps the messages a second. */
    private static final long PACE = 250;

    private final LeaderContext term;
    private final ResourceStates stocks;
    private final Timeline time;
    private final List<Peer> peers = new ArrayList<>();
    private final Lender lender;
    private final Borrower borrower;
    private final RollbackDetector rollbacks;
    private final Inheritance inheritance;
    private final Set<Integer> fencesProposed = new HashSet<>();
    private long charterProposed;

    Exchange(LeaderContext term) {
        this.term = term;
        stocks = term.stocks();
        time = term.time();
        takeUpEstate();
        rollbacks = new RollbackDetector(term);
        inheritance = new Inheritance(term, peers);
        lender = new Lender(term, peers);
        borrower = new Borrower(term);
    }

    /** Cells are only ever added to the end. */
    void takeUpEstate() {
        IntStream.range(0, stocks.estate().cellCount())
                .filter(cell -> cell != stocks.cell())
                .skip(peers.size())
                .forEach(cell -> peers.add(new Peer(cell, time.now())));
    }

    RollbackDetector rollbacks() {
        return rollbacks;
    }

    boolean allHaveThisVersion() {
        return inheritance.allHaveThisVersion();
    }

    List<Peer> peers() {
        return peers;
    }

    BorrowedTerms borrowedTerms() {
        return borrower.terms();
    }

    Peer peer(int cell) {
        return peers.get(cell < stocks.cell() ? cell : cell - 1);
    }

    List<Integer> fencedCells() {
        List<Integer> fenced = new ArrayList<>(0);
        for (int cell = 0; cell <= peers.size(); cell++) {
            if (stocks.books().fenced(cell)) {
                fenced.add(cell);
            }
        }
        return fenced;
    }

    /** Nothing more is heard from the cell from now on, so no topology of its can follow the fence into the log. */
    Entry.Fence fence(int cell) {
        fencesProposed.add(cell);
        return new Entry.Fence(cell);
    }

    /** Returns whether a silent cell has come back. */
    boolean hear(Message.Gossip news) {
        boolean known = news.cell() < stocks.estate().cellCount();
        if ((known && isFenced(news.cell())) || !rollbacks.hear(news.cell(), news.status()) || !known) {
            return false;
        }
        Peer peer = peer(news.cell());
        if (!supersedes(news, peer.news)) {
            return false;
        }
        followFences(news);
        if (rollbacks.wentBack()) {
            return false;
        }
        boolean recovered = peer.silent;
        Message.Gossip earlier = peer.current();
        peer.news = news;
        peer.heardAt = time.now();
        peer.silent = false;
        lender.hear(peer, news.asBorrower(), earlier);
        borrower.hear(peer, news);
        if (news.charterVersion() == charter().version()) {
            term.pricing().hear(peer.cell, news.prices(), time.nowS());
        }
        followConfig(news);
        return recovered;
    }

    /** Notices silence, and sends the routine news. Returns whether lease time must run for another cell's sake. */
    boolean sweep() {
        boolean reclaiming = inheritance.sweep();
        rollbacks.log(false);
        for (Peer peer : peers) {
            if (!peer.silent && time.now() - peer.heardAt > term.timeouts().silenceLimit()) {
                peer.silent = true;
                term.timeouts().cellFellSilent();
                rollbacks.log(true);
                lender.fellSilent();
            }
            if (peer.silent) {
                borrower.fellSilent(peer);
            }
            borrower.terms().sweep(peer);
            reclaiming |= lender.sweep(peer);
            peer.urgent = true;
        }
        return reclaiming;
    }

    /** Brings a changed stock's figures up to date, before anything is planned on them. */
    void recount(ResourceState stock) {
        if (stock.owned) {
            lender.recountUse(stock);
        }
    }

    /** Lends, asks or returns, after the cell's own bookings have had their turn. */
    void settle(ResourceState stock) {
        if (!stock.owned) {
            borrower.settle(stock, peer(stock.resource.owner()));
        } else if (!peers.isEmpty()) {
            lender.lend(stock);
        }
    }

    /** Returns when more is due. */
    long sendDue() {
        long next = Timeline.NEVER;
        for (Peer peer : peers) {
            long dueAt = peer.urgent ? peer.sentAt + PACE * (peers.size() + 1) : Timeline.NEVER;
            if (dueAt <= time.now()) {
                send(peer);
            } else {
                next = Math.min(next, dueAt);
            }
        }
        return next;
    }

    private void send(Peer peer) {
        peer.urgent = false;
        peer.sentAt = time.now();
        if (rollbacks.wentBack()) {
            return;
        }
        LedgerView books = stocks.books();
        Message.Gossip heard = peer.current();
        boolean behind = heard != null && heard.charterVersion() < charter().version();
        term.outbox()
                .sendToCell(
                        peer.cell,
                        new Message.Gossip(
                                stocks.cell(),
                                term.epoch(),
                                time.stamp(),
                                charter().version(),
                                behind ? charter() : null,
                                fencedCells(),
                                lender.offerTo(peer),
                                borrower.demandOn(peer),
                                term.pricing().newsFor(peer.cell),
                                new Message.Status(
                                        books.progress().lineage(),
                                        books.lastSeq(),
                                        rollbacks.markOf(peer.cell),
                                        inheritance.formerUse())));
    }

    /** A fenced cell takes up none, since its own last version may be one that the others never had. */
    private void followConfig(Message.Gossip news) {
        ClusterConfig offered = news.charter();
        if (offered != null
                && !isFenced(stocks.cell())
                && offered.version() > Math.max(charterProposed, charter().version())) {
            charterProposed = offered.version();
            term.proposals().add(new Entry.Amend(offered), outcome -> {});
        }
    }

    private void followFences(Message.Gossip news) {
        for (int cell : news.fencedCells()) {
            if (cell < stocks.estate().cellCount() && !isFenced(cell)) {
                term.proposals().add(fence(cell), outcome -> {});
            }
        }
    }

    private boolean isFenced(int cell) {
        return stocks.books().fenced(cell) || fencesProposed.contains(cell);
    }

    private ClusterConfig charter() {
        return stocks.estate().charter();
    }

    private static boolean supersedes(Message.Gossip news, Message.@Nullable Gossip known) {
        return known == null
                || news.epoch() > known.epoch()
                || (news.epoch() == known.epoch() && news.stamp() > known.stamp());
    }
}
