package dev.tollgate.admission;

import dev.tollgate.ledger.Entry;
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
    private final List<Peer> peers;
    private final Lender lender;
    private final Borrower borrower;
    private final Set<Integer> fencesProposed = new HashSet<>();
    private long charterProposed;

    Exchange(LeaderContext term) {
        this.term = term;
        stocks = term.stocks();
        time = term.time();
        peers = IntStream.range(0, stocks.estate().cellCount())
                .filter(cell -> cell != stocks.cell())
                .mapToObj(cell -> new Peer(cell, time.now()))
                .toList();
        lender = new Lender(term, peers);
        borrower = new Borrower(term);
    }

    List<Peer> peers() {
        return peers;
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
        Peer peer = peer(news.cell());
        if (stocks.books().fenced(peer.cell) || fencesProposed.contains(peer.cell) || !supersedes(news, peer.news)) {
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
        follow(news);
        return recovered;
    }

    /** Notices silence, and sends the routine news. Returns whether a fenced cell still holds a loan. */
    boolean sweep() {
        boolean reclaiming = false;
        for (Peer peer : peers) {
            if (!peer.silent && time.now() - peer.heardAt > term.timeouts().silenceLimit()) {
                peer.silent = true;
                term.timeouts().cellFellSilent();
                lender.fellSilent();
            }
            if (peer.silent) {
                borrower.fellSilent(peer);
            }
            if (stocks.books().fenced(peer.cell)) {
                reclaiming |= lender.reclaim(peer);
            }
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
                                term.pricing().newsFor(peer.cell)));
    }

    /** Takes up a later topology, and the fences that the sender knows of. */
    private void follow(Message.Gossip news) {
        ClusterConfig offered = news.charter();
        if (offered != null
                && offered.version() > Math.max(charterProposed, charter().version())) {
            charterProposed = offered.version();
            term.proposals().add(new Entry.Amend(offered), outcome -> {});
        }
        for (int cell : news.fencedCells()) {
            if (!stocks.books().fenced(cell) && fencesProposed.add(cell)) {
                term.proposals().add(new Entry.Fence(cell), outcome -> {});
            }
        }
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
