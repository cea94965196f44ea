package dev.tollgate.admission.cells;

import dev.tollgate.admission.Message;
import dev.tollgate.admission.loans.BorrowedTerms;
import dev.tollgate.admission.loans.Borrower;
import dev.tollgate.admission.loans.Lender;
import dev.tollgate.admission.state.LeaderContext;
import dev.tollgate.admission.state.ResourceState;
import dev.tollgate.admission.state.ResourceStates;
import dev.tollgate.admission.state.Timeline;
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
public final class GossipExchange {
    /** Urgent news to one cell is spaced by this much for each cell there is, which caps the messages a second. */
    private static final long PACE = 250;

    private final LeaderContext context;
    private final ResourceStates states;
    private final Timeline time;
    private final List<PeerCell> peers = new ArrayList<>();
    private final Lender lender;
    private final Borrower borrower;
    private final RollbackDetector rollbacks;
    private final Inheritance inheritance;
    private final Set<Integer> fencesProposed = new HashSet<>();
    private long charterProposed;

    public GossipExchange(LeaderContext context) {
        this.context = context;
        states = context.states();
        time = context.time();
        takeUpEstate();
        rollbacks = new RollbackDetector(context);
        inheritance = new Inheritance(context, peers);
        lender = new Lender(context, peers);
        borrower = new Borrower(context);
    }

    /** Cells are only ever added to the end. */
    public void takeUpEstate() {
        IntStream.range(0, states.estate().cellCount())
                .filter(cell -> cell != states.cell())
                .skip(peers.size())
                .forEach(cell -> peers.add(new PeerCell(cell, time.now())));
    }

    public RollbackDetector rollbacks() {
        return rollbacks;
    }

    public boolean allHaveThisVersion() {
        return inheritance.allHaveThisVersion();
    }

    public List<PeerCell> peers() {
        return peers;
    }

    public BorrowedTerms borrowedTerms() {
        return borrower.terms();
    }

    public PeerCell peer(int cell) {
        return peers.get(cell < states.cell() ? cell : cell - 1);
    }

    public List<Integer> fencedCells() {
        List<Integer> fenced = new ArrayList<>(0);
        for (int cell = 0; cell <= peers.size(); cell++) {
            if (states.books().fenced(cell)) {
                fenced.add(cell);
            }
        }
        return fenced;
    }

    /** Nothing more is heard from the cell from now on, so no topology of its can follow the fence into the log. */
    public Entry.Fence fence(int cell) {
        fencesProposed.add(cell);
        return new Entry.Fence(cell);
    }

    /** Returns whether a silent cell has come back. */
    public boolean hear(Message.Gossip gossip) {
        boolean known = gossip.cell() < states.estate().cellCount();
        if ((known && isFenced(gossip.cell())) || !rollbacks.hear(gossip.cell(), gossip.status()) || !known) {
            return false;
        }
        PeerCell peer = peer(gossip.cell());
        if (!supersedes(gossip, peer.news)) {
            return false;
        }
        followFences(gossip);
        if (rollbacks.wentBack()) {
            return false;
        }
        boolean recovered = peer.silent;
        Message.Gossip earlier = peer.current();
        peer.news = gossip;
        peer.heardAt = time.now();
        peer.silent = false;
        lender.hear(peer, gossip.asBorrower(), earlier);
        borrower.hear(peer, gossip);
        if (gossip.charterVersion() == charter().version()) {
            context.pricing().hear(peer.cell, gossip.prices(), time.nowS());
        }
        followConfig(gossip);
        return recovered;
    }

    /** Notices silence, and sends the routine news. Returns whether lease time must run for another cell's sake. */
    public boolean sweep() {
        boolean reclaiming = inheritance.sweep();
        rollbacks.log(false);
        for (PeerCell peer : peers) {
            if (!peer.silent && time.now() - peer.heardAt > context.timeouts().silenceLimit()) {
                peer.silent = true;
                context.timeouts().cellFellSilent();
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
    public void recount(ResourceState state) {
        if (state.owned) {
            lender.recountUse(state);
        }
    }

    /** Lends, asks or returns, after the cell's own bookings have had their turn. */
    public void settle(ResourceState state) {
        if (!state.owned) {
            borrower.settle(state, peer(state.resource.owner()));
        } else if (!peers.isEmpty()) {
            lender.lend(state);
        }
    }

    /** Returns when more is due. */
    public long sendDue() {
        long next = Timeline.NEVER;
        for (PeerCell peer : peers) {
            long dueAt = peer.urgent ? peer.sentAt + PACE * (peers.size() + 1) : Timeline.NEVER;
            if (dueAt <= time.now()) {
                send(peer);
            } else {
                next = Math.min(next, dueAt);
            }
        }
        return next;
    }

    private void send(PeerCell peer) {
        peer.urgent = false;
        peer.sentAt = time.now();
        if (rollbacks.wentBack()) {
            return;
        }
        LedgerView view = states.books();
        Message.Gossip heard = peer.current();
        boolean behind = heard != null && heard.charterVersion() < charter().version();
        context.outbox()
                .sendToCell(
                        peer.cell,
                        new Message.Gossip(
                                states.cell(),
                                context.epoch(),
                                time.stamp(),
                                charter().version(),
                                behind ? charter() : null,
                                fencedCells(),
                                lender.offerTo(peer),
                                borrower.demandOn(peer),
                                context.pricing().newsFor(peer.cell),
                                new Message.Status(
                                        view.progress().lineage(),
                                        view.lastSeq(),
                                        rollbacks.markOf(peer.cell),
                                        inheritance.formerUse())));
    }

    /** A fenced cell takes up none, since its own last version may be one that the others never had. */
    private void followConfig(Message.Gossip gossip) {
        ClusterConfig offered = gossip.charter();
        if (offered != null
                && !isFenced(states.cell())
                && offered.version() > Math.max(charterProposed, charter().version())) {
            charterProposed = offered.version();
            context.proposals().add(new Entry.Amend(offered), outcome -> {});
        }
    }

    private void followFences(Message.Gossip gossip) {
        for (int cell : gossip.fencedCells()) {
            if (cell < states.estate().cellCount() && !isFenced(cell)) {
                context.proposals().add(fence(cell), outcome -> {});
            }
        }
    }

    private boolean isFenced(int cell) {
        return states.books().fenced(cell) || fencesProposed.contains(cell);
    }

    private ClusterConfig charter() {
        return states.estate().charter();
    }

    private static boolean supersedes(Message.Gossip gossip, Message.@Nullable Gossip known) {
        return known == null
                || gossip.epoch() > known.epoch()
                || (gossip.epoch() == known.epoch() && gossip.stamp() > known.stamp());
    }
}
