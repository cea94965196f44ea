package dev.tollgate.admission.loans;

import dev.tollgate.admission.Message;
import dev.tollgate.admission.cells.PeerCell;
import dev.tollgate.admission.state.LeaderContext;
import dev.tollgate.admission.state.ResourceState;
import dev.tollgate.admission.state.ResourceStates;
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
public final class Lender {
    /** All floats together are about this share of what is free, and so shrink to nothing as a resource fills. */
    private static final double FLOAT_SHARE = 0.2;
    /** A float below this share of the capacity is not worth its records. */
    private static final double LEAST_FLOAT = 0.0005;

    private static final double LEAST_TOP_UP = 0.03;

    private final ResourceStates states;
    private final LoanCounters counters;
    private final List<PeerCell> peers;
    private final LentTerms terms;
    private final StandingLoans standing;

    public Lender(LeaderContext context, List<PeerCell> peers) {
        states = context.states();
        counters = new LoanCounters(context);
        this.peers = peers;
        terms = new LentTerms(context);
        standing = new StandingLoans(context);
        Arrays.stream(owned()).forEach(resource -> recountUse(states.get(resource)));
    }

    /** The peer's news has just replaced {@code earlier}. */
    public void hear(PeerCell peer, Message.Demand demand, Message.@Nullable Gossip earlier) {
        terms.hear(peer, demand.term());
        int[] owned = owned();
        Message.Demand before = earlier == null ? null : earlier.asBorrower();
        for (int line = 0; line < Math.min(owned.length, demand.need().length); line++) {
            ResourceState state = states.get(owned[line]);
            // A deposed leader can hear of the return of what only its successor has lent.
            long returned =
                    Math.min(demand.returned()[line], states.books().loans().lent(state.index, peer.cell));
            counters.raiseReturned(state, peer, returned);
            if (before == null
                    || line >= before.need().length
                    || before.need()[line] != demand.need()[line]
                    || before.warm()[line] != demand.warm()[line]) {
                states.touch(state);
            }
        }
        counters.raiseLongestLease(states.cell(), peer.cell, peer, demand.longestLeaseS());
    }

    public void fellSilent() {
        Arrays.stream(owned()).forEach(resource -> states.touch(states.get(resource)));
    }

    /** Takes back what nobody can be using any more. Returns whether lease time must run for what is still out. */
    public boolean sweep(PeerCell peer) {
        standing.sweep();
        boolean mayLapse = terms.sweep(peer);
        return (states.books().fenced(peer.cell) && reclaim(peer)) || mayLapse;
    }

    /** A fence also frees the standing shares, and the loans of a cell that never asked for a term. */
    private boolean reclaim(PeerCell fenced) {
        boolean anyOut = false;
        boolean due = states.books().reclaimable(fenced.cell);
        for (int resource : owned()) {
            if (due) {
                counters.raiseReturned(
                        states.get(resource), fenced, states.ahead().lent(resource, fenced.cell));
            }
            anyOut |= states.ahead().outstanding(resource, fenced.cell) > 0;
        }
        return anyOut;
    }

    public void recountUse(ResourceState state) {
        long used = state.withheld;
        for (PeerCell peer : peers) {
            used += use(state, peer);
        }
        state.usedByOthers = used;
    }

    /** Meets needs, then recalls idle loans if some are left, or else tops up floats. */
    public void lend(ResourceState state) {
        List<PeerCell> queue = state.unmetBorrowers;
        for (PeerCell peer : peers) {
            if (unmet(state, peer) > 0 && !queue.contains(peer)) {
                queue.add(peer);
            }
        }
        queue.forEach(peer -> grant(state, peer, unmet(state, peer)));
        queue.removeIf(peer -> unmet(state, peer) <= 0);
        recountUse(state);
        long allowance = allowance(state);
        for (PeerCell peer : peers) {
            long idle = outstanding(state, peer) - use(state, peer);
            if (inShortage(state)) {
                peer.urgent |= idle > 0 || queue.contains(peer);
            } else if (idle < allowance / 2 && warm(state, peer)) {
                grant(state, peer, allowance - idle);
            }
        }
        if (hasStandingLoans(state) && !inShortage(state)) {
            topUpStandingLoans(state);
        }
    }

    public Message.Offer offerTo(PeerCell peer) {
        int[] owned = owned();
        Loans committed = states.books().loans();
        long[] lent = new long[owned.length];
        long[] usedByOthers = new long[owned.length];
        long[] allowance = new long[owned.length];
        long[] levels = new long[owned.length];
        for (int line = 0; line < owned.length; line++) {
            ResourceState state = states.get(owned[line]);
            long ownUse =
                    state.reserved + state.earmarked + Math.min(state.lacking + state.held, Math.max(0, state.spare()));
            lent[line] = committed.lent(state.index, peer.cell);
            usedByOthers[line] = ownUse + state.usedByOthers - use(state, peer);
            allowance[line] = allowance(state);
            levels[line] = hasStandingLoans(state) ? standingLevel(state) : 0;
        }
        int[] draining = IntStream.range(0, owned.length)
                .filter(line -> states.books().draining(owned[line]))
                .toArray();
        return new Message.Offer(
                lent,
                usedByOthers,
                allowance,
                committed.longestLeaseS(states.cell(), peer.cell),
                draining.length == 0 ? null : draining,
                Arrays.stream(levels).anyMatch(level -> level > 0) ? levels : null,
                terms.grantTo(peer));
    }

    private boolean hasStandingLoans(ResourceState state) {
        return !states.estate().isLifted(state.index)
                && Terms.standingShare(state.resource) > 0
                && states.estate().hasLevel(FeatureLevel.ONE);
    }

    /** A small gap is not worth its records while the level moves with other cells' use. */
    private void topUpStandingLoans(ResourceState quota) {
        long level = standingLevel(quota);
        for (PeerCell peer : peers) {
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

    private void grant(ResourceState state, PeerCell peer, long wanted) {
        long amount = Math.min(wanted, state.spare() - state.lacking - state.held);
        if (amount > 0) {
            counters.raiseLent(state, peer, states.ahead().lent(state.index, peer.cell) + amount);
        }
    }

    private boolean inShortage(ResourceState state) {
        return state.lacking > 0 || !state.unmetBorrowers.isEmpty();
    }

    private long allowance(ResourceState state) {
        if (states.estate().isLifted(state.index)) {
            return 0; // If the quota came back, a query that was planned without it would pass on that loan.
        }
        long share = (long) (FLOAT_SHARE * state.free() / peers.size());
        return inShortage(state) || share < LEAST_FLOAT * state.capacity() ? 0 : share;
    }

    /** All that a silent cell holds counts as used, since none of it can be recalled. */
    private long use(ResourceState state, PeerCell peer) {
        Message.Demand demand = demand(state, peer);
        long outstanding = outstanding(state, peer);
        return demand == null ? outstanding : Math.min(outstanding, demand.need()[state.line]);
    }

    private long unmet(ResourceState state, PeerCell peer) {
        Message.Demand demand = demand(state, peer);
        return demand == null ? 0 : demand.need()[state.line] - outstanding(state, peer);
    }

    private boolean warm(ResourceState state, PeerCell peer) {
        Message.Demand demand = demand(state, peer);
        return demand != null && demand.warm()[state.line];
    }

    private Message.@Nullable Demand demand(ResourceState state, PeerCell peer) {
        Message.Gossip gossip = peer.current();
        return gossip == null
                        || terms.lapsed(peer)
                        || state.line >= gossip.asBorrower().need().length
                ? null
                : gossip.asBorrower();
    }

    private long outstanding(ResourceState state, PeerCell peer) {
        return states.ahead().outstanding(state.index, peer.cell);
    }

    private int[] owned() {
        return states.ownedBy(states.cell());
    }
}
