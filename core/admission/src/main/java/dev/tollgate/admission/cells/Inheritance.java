package dev.tollgate.admission.cells;

import dev.tollgate.admission.Message;
import dev.tollgate.admission.state.LeaderContext;
import dev.tollgate.admission.state.ResourceStates;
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
    private final LeaderContext context;
    private final ResourceStates states;
    private final List<PeerCell> peers;
    private int uncommitted;

    Inheritance(LeaderContext context, List<PeerCell> peers) {
        this.context = context;
        this.peers = peers;
        states = context.states();
    }

    /** By move, what this cell answers for under the old index: its reservations, and its loans if it was the owner. */
    long[] formerUse() {
        return states.estate().moves().stream().mapToLong(this::ownUse).toArray();
    }

    /** Returns whether something is withheld that time alone may free. */
    boolean sweep() {
        LedgerView view = states.books();
        Estate estate = view.estate();
        if (uncommitted == 0
                && estate.hasLevel(FeatureLevel.ONE)
                && view.custody().settledResources() < estate.resourceCount()
                && allHaveThisVersion()) {
            propose(new Entry.Settle(estate.siteCount(), estate.resourceCount()));
        }
        Map<Integer, Long> bounds = new TreeMap<>();
        boolean timed = false;
        for (int number = 0; number < estate.moves().size(); number++) {
            Ownership.Move move = estate.moves().get(number);
            int heir = estate.successor(move.from());
            if (view.custody().withheld(heir) > 0 && heir < view.custody().settledResources()) {
                bounds.merge(heir, mostInUse(number, heir), Inheritance::sum);
                timed |= view.fenced(move.formerOwner());
            }
        }
        if (uncommitted == 0) {
            bounds.forEach((heir, bound) -> {
                if (bound < view.custody().withheld(heir)) {
                    propose(new Entry.Withhold(heir, bound));
                }
            });
        }
        return timed;
    }

    boolean allHaveThisVersion() {
        return peers.stream()
                .allMatch(peer -> states.books().fenced(peer.cell)
                        || (peer.news != null
                                && peer.news.charterVersion()
                                        == states.estate().charter().version()));
    }

    /** The former owner knows of all use. Without it, every cell must speak for itself, and the fenced ones be outwaited. */
    private long mostInUse(int number, int heir) {
        Ownership.Move move = states.estate().moves().get(number);
        long byOwner = reported(move.formerOwner(), number);
        if (!states.books().fenced(move.formerOwner())) {
            return byOwner;
        }
        long byAll = IntStream.range(0, states.estate().cellCount())
                .mapToLong(cell -> outwaited(cell, heir) ? 0 : reported(cell, number))
                .reduce(0, Inheritance::sum);
        return Math.min(byOwner, byAll);
    }

    /** The extra hundredth and second allow for clock rates and ticks. */
    private boolean outwaited(int cell, int heir) {
        LedgerView view = states.books();
        if (!view.fenced(cell)) {
            return false;
        }
        long leasesEndInS = states.estate().moveTo(heir).leasesEndInS();
        long since = Math.max(view.fencedAtMs()[cell], view.custody().inheritedAtMs()[heir]);
        return view.clockMs() >= since + leasesEndInS * 1010 + 1000;
    }

    private long reported(int cell, int number) {
        if (cell == states.cell()) {
            return ownUse(states.estate().moves().get(number));
        }
        Message.Gossip gossip = peers.get(cell < states.cell() ? cell : cell - 1).news;
        Message.Status status = gossip == null || states.books().fenced(cell) ? null : gossip.status();
        return status == null || number >= status.formerUse().length ? Custody.EVERYTHING : status.formerUse()[number];
    }

    private long ownUse(Ownership.Move move) {
        LedgerView view = states.books();
        return view.reserved()[move.from()]
                + (move.formerOwner() == view.cell() ? view.loans().outstanding(move.from()) : 0);
    }

    private void propose(Entry entry) {
        uncommitted++;
        context.proposals().add(entry, outcome -> uncommitted--);
    }

    private static long sum(long one, long other) {
        return Math.min(Custody.EVERYTHING, one + other);
    }
}
