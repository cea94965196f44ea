package dev.tollgate.admission.loans;

import dev.tollgate.admission.Message;
import dev.tollgate.admission.state.LeaderContext;
import dev.tollgate.admission.state.Peer;
import dev.tollgate.admission.state.ResourceState;
import dev.tollgate.admission.state.Timeline;
import dev.tollgate.ledger.Entry;
import dev.tollgate.ledger.LoanRule;
import dev.tollgate.ledger.Loans;
import dev.tollgate.ledger.Snapshot.HeldLease;
import dev.tollgate.ledger.TermRequest;
import dev.tollgate.ledger.Terms;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The borrower's end of a {@link Loan}. It says what it needs, logs what it is lent, and returns what it may not keep idle. */
public final class BorrowedLoan extends Loan {
    /** A float is kept for this long after the resource was last booked. */
    private static final long WARM_TIME = 60 * Timeline.SECOND;

    private final LoanTerm term;
    private final Runnable onCoverChange;

    /** By line, the need that the owner was last asked to meet. */
    private long[] needAsked = {};

    private long lapsesProposed;

    /** What may be spent of a budget changes with it. */
    BorrowedLoan(LeaderContext context, Peer owner, SignOvers signOvers, Runnable onCoverChange) {
        super(context, owner, owner.cell, context.states().cell());
        this.onCoverChange = onCoverChange;
        term = new LoanTerm(
                context,
                owner,
                signOvers,
                () -> {
                    review();
                    onCoverChange.run();
                },
                this::recountAll);
        for (ResourceState resource : resources()) {
            // The last leader had use for it. Handing it back would make the election's backlog borrow it anew.
            if (outstanding(resource) > 0) {
                resource.markBooked(context.time().now());
            }
        }
    }

    public boolean ownerIsSilent() {
        return peer.silent();
    }

    /** Until when the owner will leave out what the lease holds, on this leader's clock. */
    public long safeUntil(HeldLease lease) {
        return term.safeUntil(lease);
    }

    /** Has the owner asked for a term as soon as may be. */
    public void askForTermAfter(long stamp) {
        term.hurry(stamp);
    }

    /** Whether the owner has granted a term that was asked for after the stamp. */
    public boolean hasTermFromAfter(long stamp) {
        return term.isFromAfter(stamp);
    }

    boolean hasTermThatLists(int closed) {
        return term.lists(closed);
    }

    /** More rests on the owner's terms from now on, which the next request lists. */
    void cosigned() {
        term.endNothingSooner();
        term.hurry(context.time().stamp());
    }

    /** An owner that answers will grant a new term, once its write-off has been logged here. */
    @Override
    Cover cover() {
        return term.isFresh() ? Cover.FRESH : peer.silent() && term.isOver() ? Cover.OVER : Cover.SHORT;
    }

    @Override
    void recount(ResourceState resource) {
        Message.Offer offer = offerFor(resource);
        resource.setStranded(strandedIn(offer, resource.line));
        resource.setMayBeDraining(!isWithinCapacity(resource));
        resource.setBorrowed(
                outstanding(resource),
                isAllUsable(resource, offer) ? Long.MAX_VALUE : openShare(resource),
                offer == null ? 0 : offer.usedByOthers()[resource.line],
                !state().followsNeed());
    }

    private static long strandedIn(Message.@Nullable Offer offer, int line) {
        return offer == null || offer.stranded() == null ? 0 : offer.stranded()[line];
    }

    /** The earlier offer is null unless it is of the same version, and named the same resources as draining. */
    void hear(Message.Offer offer, Message.@Nullable Offer earlier) {
        Message.Grant grant = offer.term();
        // No counter may be logged without the write-off that came with it.
        if (grant != null
                && grant.returned() != null
                && grant.lapses() > Math.max(lapsesProposed, terms().lapsesHeardFrom(peer.cell))) {
            lapsesProposed = grant.lapses();
            List<Integer> listed = grant.request().passedOn();
            proposeWriteOff(
                    new Entry.WrittenOff(
                            peer.cell,
                            grant.lapses(),
                            grant.lapsedToMs(),
                            offer.lent(),
                            grant.returned(),
                            listed.isEmpty() ? null : listed),
                    onCoverChange);
        }
        boolean renewed = grant != null && term.takeUp(grant.request());
        review();
        ResourceState[] resources = resources();
        Map<Integer, Message.Sought> sought = offer.sought() == null
                ? Map.of()
                : offer.sought().stream().collect(Collectors.toMap(Message.Sought::line, hold -> hold));
        for (int line = 0; line < Math.min(resources.length, offer.lent().length); line++) {
            ResourceState resource = resources[line];
            raiseLent(resource, offer.lent()[line]);
            resource.setStranded(strandedIn(offer, line));
            if (resource.sought() != null || (!sought.isEmpty() && sought.containsKey(line))) {
                resource.setSought(sought.get(line));
                resource.touch();
            }
            resource.setOthersHold(
                    offer.holds() == null ? Message.Hold.NONE : offer.holds().getOrDefault(line, Message.Hold.NONE));
            resource.setOwnerHolds(offer.holding() != null && offer.holding().contains(line));
            if (earlier == null
                    || earlier.usedByOthers()[line] != offer.usedByOthers()[line]
                    || resource.hasLostWorkers()) {
                recount(resource);
            }
            if (resource.onLoan() > resource.need() && surplus(resource, offer) > 0) {
                resource.touch();
            }
        }
        if (renewed && grant != null && grant.request().version() == states.version()) {
            openShares();
        }
    }

    void sweep() {
        term.sweep();
        review();
    }

    /** Asks at once if the need has risen past the loan, and returns what is left over. */
    void settle(ResourceState resource) {
        if (resource.lacking() > 0
                && (resource.line >= needAsked.length || resource.need() != needAsked[resource.line])) {
            peer.hurry();
        }
        Message.Offer offer = offerFor(resource);
        if (offer != null && !peer.silent()) {
            raiseReturned(resource, returned(resource) + surplus(resource, offer));
        }
    }

    Message.Demand demand() {
        ResourceState[] resources = resources();
        Loans committed = states.ledger().loans();
        long[] returned = new long[resources.length];
        long[] need = new long[resources.length];
        long[] lacking = new long[resources.length];
        long[] held = null;
        boolean[] warm = new boolean[resources.length];
        List<Message.Awaited> awaited = new ArrayList<>(0);
        Map<Integer, List<Message.Ending>> endings = new TreeMap<>();
        Map<Integer, Message.Hold> holds = new TreeMap<>();
        needAsked = new long[resources.length];
        for (ResourceState resource : resources) {
            returned[resource.line] = committed.returned(resource.index, states.cell());
            need[resource.line] = resource.need();
            lacking[resource.line] = resource.lacking();
            needAsked[resource.line] = resource.lacking() > 0 ? resource.need() : 0;
            warm[resource.line] = isWarm(resource);
            if (resource.held() > 0 && resource.rule.isPool()) {
                held = held == null ? new long[resources.length] : held;
                held[resource.line] = resource.held();
            }
            if (!resource.ownHold().isEmpty()) {
                holds.put(resource.line, resource.ownHold());
            }
            if (resource.awaited() != null) {
                awaited.add(resource.awaited());
            }
            if (!resource.endings().isEmpty()) {
                endings.put(resource.line, resource.endings());
                resource.setEndings(List.of());
            }
        }
        return new Message.Demand(
                returned,
                need,
                warm,
                term.request(this::needsTerm, this::standingPins),
                lacking,
                awaited.isEmpty() ? null : awaited,
                held,
                context.peers().known(),
                endings.isEmpty() ? null : endings,
                holds.isEmpty() ? null : holds);
    }

    private boolean needsTerm() {
        return !states.passedOnTo(peer.cell).isEmpty()
                || Arrays.stream(resources())
                        .anyMatch(
                                resource -> resource.onLoan() > 0 || resource.need() > 0 || shareIsOutOfDate(resource));
    }

    private List<TermRequest.Pin> standingPins() {
        List<TermRequest.Pin> pins = new ArrayList<>();
        for (ResourceState resource : resources()) {
            long share = Math.max(
                    standingShare(resource), terms().share(resource.index).claimed());
            if (share > 0) {
                pins.add(new TermRequest.Pin(resource.index, share, TermRequest.FOR_EVER));
            }
        }
        for (int closed : states.passedOnTo(peer.cell)) {
            long share = terms().share(closed).claimed();
            if (share > 0 && !terms().heirs().containsKey(closed)) {
                pins.add(new TermRequest.Pin(closed, share, TermRequest.FOR_EVER));
            }
        }
        return pins;
    }

    /** The term that has just been granted pins the shares of this version. */
    private void openShares() {
        List<Integer> opening = Arrays.stream(resources())
                .filter(resource -> shareIsOutOfDate(resource) && isWithinCapacity(resource))
                .map(resource -> resource.index)
                .toList();
        if (!opening.isEmpty()) {
            context.proposals().add(new Entry.OpenShares(states.version(), opening), outcome -> recountAll());
        }
    }

    /** The owner tops a float up at half its allowance, and it is trimmed at one and a half, so few records are written. */
    private long surplus(ResourceState resource, Message.Offer offer) {
        long idle = resource.onLoan() - resource.need();
        List<ResourceState> pools = states.poolsOf(resource);
        if (!pools.isEmpty()) {
            long idleInPools = 0;
            for (ResourceState pool : pools) {
                idleInPools += pool.onLoan() - pool.need();
            }
            return Math.max(0, Math.min(idle - idleInPools, resource.spare()));
        }
        long keep = isWarm(resource) ? offer.allowance()[resource.line] : 0;
        long aboveStanding = resource.onLoan() - (offer.standing() == null ? 0 : offer.standing()[resource.line]);
        return idle > keep + keep / 2 ? Math.max(0, Math.min(idle - keep, aboveStanding)) : 0;
    }

    /** Whether the owner has said, since the capacity was last lowered, that its loans and reservations fit. */
    private boolean isWithinCapacity(ResourceState resource) {
        Message.Gossip gossip = peer.latest();
        if (gossip == null || gossip.charterVersion() < resource.loweredInVersion()) {
            return false;
        }
        int[] draining = gossip.asOwner().draining();
        return draining == null || Arrays.binarySearch(draining, resource.line) < 0;
    }

    private boolean isAllUsable(ResourceState resource, Message.@Nullable Offer offer) {
        boolean open = state().takesNewWork() && !resource.mayBeDraining();
        if (resource.rule == LoanRule.BUDGET) {
            return (open || openShare(resource) > 0)
                    && terms().coversSpending(
                                    resource.resource(),
                                    context.calendar().bounds().latestMs());
        }
        return open && fitsItsHealth(resource, offer);
    }

    /** Idle loans of a site that has lost workers may add up to more than is left, until its owner has recalled them. */
    private boolean fitsItsHealth(ResourceState site, Message.@Nullable Offer offer) {
        long[] promised = offer == null ? null : offer.promised();
        return !site.hasLostWorkers()
                || promised == null
                || (promised[site.line] <= site.healthy() && peer.heardAt() > site.healthFellAt());
    }

    private long openShare(ResourceState resource) {
        return states.version() < resource.loweredInVersion()
                ? 0
                : terms().share(resource.index).open();
    }

    private boolean shareIsOutOfDate(ResourceState resource) {
        long wanted = standingShare(resource);
        Terms.Share logged = terms().share(resource.index);
        return logged.open() != wanted || logged.claimed() != wanted;
    }

    private long standingShare(ResourceState resource) {
        return resource.rule.standingShare(resource.resource(), states.estate());
    }

    private Message.@Nullable Offer offerFor(ResourceState resource) {
        Message.Gossip gossip = peer.latest();
        return gossip != null && resource.line < gossip.asOwner().lent().length ? gossip.asOwner() : null;
    }

    private boolean isWarm(ResourceState resource) {
        return context.time().now() - resource.lastBookedAt() < WARM_TIME;
    }

    private Terms terms() {
        return states.ledger().loans().terms();
    }
}
