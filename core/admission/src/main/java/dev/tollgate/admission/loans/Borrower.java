package dev.tollgate.admission.loans;

import dev.tollgate.admission.Message;
import dev.tollgate.admission.cells.PeerCell;
import dev.tollgate.admission.state.LeaderContext;
import dev.tollgate.admission.state.ResourceState;
import dev.tollgate.admission.state.ResourceStates;
import dev.tollgate.admission.state.Timeline;
import dev.tollgate.ledger.TermRequest;
import dev.tollgate.model.Resource;
import java.util.Arrays;

/** The borrower's side of loans: it says what it needs, logs what it is lent, and returns what it may not keep idle. */
public final class Borrower {
    /** A float is kept for this long after the resource was last booked. */
    private static final long WARM_TIME = 60 * Timeline.SECOND;
    /** Outlasts the owner's election. After that, it may have closed a site without this cell's hearing of it. */
    static final long TRUST_TIME = 5 * Timeline.SECOND;

    private final ResourceStates states;
    private final Timeline time;
    private final LoanCounters counters;
    private final BorrowedTerms terms;

    public Borrower(LeaderContext context) {
        states = context.states();
        time = context.time();
        counters = new LoanCounters(context);
        terms = new BorrowedTerms(context);
    }

    public BorrowedTerms terms() {
        return terms;
    }

    public void hear(PeerCell owner, Message.Gossip gossip) {
        Message.Offer offer = gossip.asOwner();
        TermRequest grantedBefore = owner.termGranted;
        terms.hear(owner, offer);
        int[] resources = states.ownedBy(owner.cell);
        for (int line = 0; line < Math.min(resources.length, offer.lent().length); line++) {
            ResourceState state = states.get(resources[line]);
            counters.raiseLent(state, owner, offer.lent()[line]);
            boolean inDoubt = gossip.charterVersion() < state.loweredInVersion
                    || (offer.draining() != null && Arrays.binarySearch(offer.draining(), line) >= 0);
            if (state.ownerSilent
                    || state.loanInDoubt != inDoubt
                    || state.usedByOthers != offer.usedByOthers()[line]
                    || surplus(state, offer) > 0) {
                state.loanInDoubt = inDoubt;
                state.ownerSilent = false;
                state.usedByOthers = offer.usedByOthers()[line];
                states.touch(state);
            }
        }
        counters.raiseLongestLease(owner.cell, states.cell(), owner, offer.longestLeaseS());
        terms.openShares(owner, grantedBefore);
    }

    public void fellSilent(PeerCell owner) {
        for (int resource : states.ownedBy(owner.cell)) {
            ResourceState state = states.get(resource);
            boolean inDoubt = state.loanInDoubt
                    || (time.now() - owner.heardAt > TRUST_TIME && state.resource.kind() != Resource.Kind.QUOTA);
            if (!state.ownerSilent || state.loanInDoubt != inDoubt) {
                state.loanInDoubt = inDoubt;
                state.ownerSilent = true;
                states.touch(state);
            }
        }
    }

    /** Asks at once if the need has risen past the loan, and returns what is left over. */
    public void settle(ResourceState state, PeerCell owner) {
        owner.urgent |= state.lacking > 0 && state.need() != state.needAsked;
        Message.Gossip gossip = owner.current();
        if (gossip != null && state.line < gossip.asOwner().allowance().length) {
            counters.raiseReturned(
                    state,
                    owner,
                    states.ahead().returned(state.index, states.cell()) + surplus(state, gossip.asOwner()));
        }
    }

    public Message.Demand demandOn(PeerCell owner) {
        int[] resources = states.ownedBy(owner.cell);
        long[] returned = new long[resources.length];
        long[] need = new long[resources.length];
        boolean[] warm = new boolean[resources.length];
        double longestLeaseS = 0;
        for (int line = 0; line < resources.length; line++) {
            ResourceState state = states.get(resources[line]);
            returned[line] = states.books().loans().returned(state.index, states.cell());
            need[line] = state.need();
            state.needAsked = state.lacking > 0 ? state.need() : 0;
            warm[line] = warm(state);
            for (ResourceState.Shortfall shortfall : state.shortfalls) {
                longestLeaseS = Math.max(
                        longestLeaseS, shortfall.booking().attempt.query.leaseS());
            }
        }
        return new Message.Demand(
                returned, need, warm, terms.inUse() ? 0 : (long) Math.ceil(longestLeaseS), terms.requestTo(owner));
    }

    /** The owner tops a float up at half its allowance, and it is trimmed at one and a half, so few records are written. */
    private long surplus(ResourceState state, Message.Offer offer) {
        long keep = warm(state) ? offer.allowance()[state.line] : 0;
        long idle = state.onLoan - state.need();
        long aboveStanding = state.onLoan - (offer.standing() == null ? 0 : offer.standing()[state.line]);
        return idle > keep + keep / 2 ? Math.max(0, Math.min(idle - keep, aboveStanding)) : 0;
    }

    private boolean warm(ResourceState state) {
        return time.now() - state.lastBookedAt < WARM_TIME;
    }
}
