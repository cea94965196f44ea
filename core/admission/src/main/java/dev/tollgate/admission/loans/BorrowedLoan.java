package dev.tollgate.admission.loans;

import dev.tollgate.admission.Message;
import dev.tollgate.admission.state.LeaderContext;
import dev.tollgate.admission.state.Peer;
import dev.tollgate.admission.state.Receipts;
import dev.tollgate.admission.state.ResourceState;
import dev.tollgate.admission.state.Timeline;
import dev.tollgate.ledger.Entry;
import dev.tollgate.ledger.LoanRule;
import dev.tollgate.ledger.Snapshot.HeldLease;
import dev.tollgate.ledger.TermRequest;
import dev.tollgate.ledger.Terms;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The borrower's end of a {@link Loan}. It says what it needs, logs what it is lent, and returns what it may not keep idle. */
public final class BorrowedLoan extends Loan {
    /** A float is kept for this long after the resource was last booked. */
    private static final long WARM_TIME = 60 * Timeline.SECOND;

    // The columns of the demand.
    private static final int RETURNED = 0;
    private static final int NEED = 1;
    private static final int LACKING = 2;
    private static final int WARM = 3;

    /** The need that is told may be too low by this part of what is free, and by no more than half a float. */
    private static final int BAND_PARTS = 200;

    /** A float runs low at this part of its allowance. */
    private static final int LOW_PARTS = 4;

    private final LoanTerm term;
    private final DeadBand needs;
    private final Runnable onCoverChange;

    // Sets of lines, so that nothing routine walks all the owner's resources.
    private final BitSet toldWarm = new BitSet();
    private final BitSet heldOrNeeded = new BitSet();
    private final BitSet sharesOutOfDate = new BitSet();

    private long lapsesProposed;
    private long sweptAt;

    /** What may be spent of a budget changes with it. */
    BorrowedLoan(LeaderContext context, Peer owner, SignOvers signOvers, Runnable onCoverChange) {
        super(context, owner, owner.cell, context.states().cell());
        this.onCoverChange = onCoverChange;
        sweptAt = context.time().now();
        needs = new DeadBand(context.time(), told::mayHaveChanged);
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
            // A quota is lent whether it is used or not, and its owner remembers the use.
            if (outstanding(resource) > 0 && (resource.rule != LoanRule.QUOTA || resource.reserved() > 0)) {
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

    /** The same, for what is not pinned. */
    public long termEndsAt() {
        return term.endsAt();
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
        resource.endQuiet();
        Message.Offer offer = offerFor(resource);
        resource.setStranded(
                offer == null || offer.stranded() == null ? 0 : offer.stranded()[resource.line],
                context.time().now());
        resource.setMayBeDraining(!isWithinCapacity(resource));
        resource.setBorrowed(
                outstanding(resource),
                isAllUsable(resource, offer) ? Long.MAX_VALUE : openShare(resource),
                offer == null ? 0 : offer.usedByOthers()[resource.line],
                !state().followsNeed());
        told.mayHaveChanged(resource.line);
        heldOrNeeded.set(resource.line, resource.onLoan() > 0 || resource.need() > 0);
        if (resource.hasLostWorkers()) {
            hearAgain(resource.line);
        }
    }

    @Override
    boolean isAwaited(ResourceState resource) {
        Message.Offer offer = offerFor(resource);
        return offer == null || offer.allowance()[resource.line] == 0;
    }

    @Override
    void takeUpEstate() {
        super.takeUpEstate();
        needs.resize(resources().length);
        reviewShares();
    }

    /** Takes the owner's whole offer, in which those lines may have changed, or any if they are null. */
    void hear(Message.Offer offer, int @Nullable [] changed) {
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
                            offer.lent().clone(),
                            grant.returned(),
                            listed.isEmpty() ? null : listed),
                    onCoverChange);
        }
        boolean renewed = grant != null && term.takeUp(grant.request());
        review();
        hearEach(changed, offer.lent().length, resource -> {
            raiseLent(resource, offer.lent()[resource.line]);
            recount(resource);
            if (resource.onLoan() > resource.need() && surplus(resource, offer) > 0) {
                resource.touch();
            }
            // A recall of what the owner only takes to be idle must be answered too.
            if (isAwaited(resource) && (needs.isLoose(resource.line) || hasUntoldReturn(resource))) {
                peer.hurry();
            }
        });
        if (renewed && grant != null && grant.request().version() == states.version()) {
            openShares();
        }
    }

    void sweep() {
        sweptAt = context.time().now();
        term.sweep();
        needs.sweep();
        review();
        for (int line = toldWarm.nextSetBit(0); line >= 0; line = toldWarm.nextSetBit(line + 1)) {
            if (!isWarm(resources()[line])) {
                told.mayHaveChanged(line);
                hearAgain(line);
            }
        }
    }

    /** Asks at once if the need has risen past the loan, and returns what is left over. */
    void settle(ResourceState resource) {
        if (resource.lacking() > 0
                && ((told.get(resource.line, LACKING) == 0 && resource.lacking() > resource.owed())
                        || resource.need() != told.get(resource.line, NEED))) {
            peer.hurry();
        }
        Message.Offer offer = offerFor(resource);
        if (offer != null && !peer.silent()) {
            if (runsLowUntold(resource, offer.allowance()[resource.line])) {
                peer.tellSoon();
            }
            raiseReturned(resource, returned(resource) + surplus(resource, offer));
        }
    }

    /** Whether the float is nearly used up, though the owner takes it to need no top-up. */
    private boolean runsLowUntold(ResourceState resource, long allowance) {
        return runsLow(resource, allowance) && resource.onLoan() - told.get(resource.line, NEED) >= allowance / 2;
    }

    private static boolean runsLow(ResourceState resource, long allowance) {
        return allowance > 0 && resource.onLoan() - resource.need() < allowance / LOW_PARTS;
    }

    Message.Demand demand(Receipts.Span span) {
        Message.Demand demand = demand(told, span, term.request(this::needsTerm, this::standingPins), this::needToTell);
        int[] lines = demand.lines();
        for (int place = 0; place < demand.warm().length; place++) {
            toldWarm.set(lines == null ? place : lines[place], demand.warm()[place]);
        }
        return demand;
    }

    /**
     * With nothing taken from earlier demands, and no effect on later ones.
     *
     * @param exact with no dead band
     */
    Message.Demand afresh(Receipts.Span span, boolean exact) {
        return demand(untold(), span, null, resource -> exact ? resource.need() : needs.told(resource.line));
    }

    void tellExactly(ResourceState resource) {
        needs.narrow(resource.line);
    }

    /** There is no band while the owner has anything to decide by the figure: a loan, a recall or a top-up. */
    private long needToTell(ResourceState resource) {
        Message.Offer offer = offerFor(resource);
        long allowance = offer == null ? 0 : offer.allowance()[resource.line];
        boolean isExact = resource.lacking() > 0 || runsLow(resource, allowance) || !DeadBand.suits(resource, states);
        long band = isExact ? 0 : Math.min(allowance / 2, resource.free() / BAND_PARTS);
        needs.follow(resource.line, resource.need(), band);
        long told = needs.told(resource.line);
        resource.endQuiet();
        if (offer != null && needs.isLoose(resource.line) && isWarm(resource)) {
            boolean mayReturn = resource.onLoan() > standing(resource, offer);
            resource.keepQuietBetween(
                    Math.max(told, mayReturn ? resource.onLoan() - mostIdle(allowance) : 0),
                    Math.min(told + band, resource.onLoan() - allowance / LOW_PARTS));
        }
        return told;
    }

    private Message.Demand demand(
            ToldLines table, Receipts.Span span, @Nullable TermRequest request, ToLongFunction<ResourceState> need) {
        ToldLines.Selection changed = table.select(span, line -> {
            ResourceState resource = resources()[line];
            // What is committed lies between what was told and what is proposed.
            if (table.get(line, RETURNED) != returned(resource)) {
                table.set(line, RETURNED, states.ledger().loans().returned(resource.index, states.cell()));
            }
            table.set(line, NEED, need.applyAsLong(resource));
            table.set(line, LACKING, resource.lacking() - resource.owed());
            table.set(line, WARM, isWarm(resource) ? 1 : 0);
        });
        long[] warmth = changed.column(WARM);
        boolean[] warm = new boolean[warmth.length];
        for (int place = 0; place < warm.length; place++) {
            warm[place] = warmth[place] > 0;
        }
        return new Message.Demand(
                changed.column(RETURNED),
                changed.column(NEED),
                warm,
                request,
                changed.column(LACKING),
                null,
                context.peers().known(),
                changed.lines);
    }

    private boolean hasUntoldReturn(ResourceState resource) {
        return told.get(resource.line, RETURNED) < states.ledger().loans().returned(resource.index, states.cell());
    }

    private boolean needsTerm() {
        return !heldOrNeeded.isEmpty()
                || !sharesOutOfDate.isEmpty()
                || !states.passedOnTo(peer.cell).isEmpty();
    }

    /** If the request implies the shares that follow from the topology, only what is claimed beyond those. */
    private List<TermRequest.Pin> standingPins(boolean implied) {
        List<TermRequest.Pin> pins = new ArrayList<>();
        (implied ? sharesOutOfDate.stream() : IntStream.range(0, resources().length)).forEach(line -> {
            ResourceState resource = resources()[line];
            long share = standingShare(resource);
            long listed = Math.max(share, terms().share(resource.index).claimed()) - (implied ? share : 0);
            if (listed > 0) {
                pins.add(new TermRequest.Pin(resource.index, listed, TermRequest.FOR_EVER));
            }
        });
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
        List<Integer> opening = sharesOutOfDate.stream()
                .mapToObj(line -> resources()[line])
                .filter(this::isWithinCapacity)
                .map(resource -> resource.index)
                .toList();
        if (!opening.isEmpty()) {
            context.proposals().add(new Entry.OpenShares(states.version(), opening), outcome -> {
                reviewShares();
                recountAll();
            });
        }
    }

    /** Shares change only with the topology, and when they are opened. */
    private void reviewShares() {
        for (ResourceState resource : resources()) {
            sharesOutOfDate.set(resource.line, shareIsOutOfDate(resource));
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
        long aboveStanding = resource.onLoan() - standing(resource, offer);
        return idle > mostIdle(keep) ? Math.max(0, Math.min(idle - keep, aboveStanding)) : 0;
    }

    private static long mostIdle(long allowance) {
        return allowance + allowance / 2;
    }

    private static long standing(ResourceState resource, Message.Offer offer) {
        return offer.standing() == null ? 0 : offer.standing()[resource.line];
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
        return sweptAt - resource.lastBookedAt() < WARM_TIME;
    }

    private Terms terms() {
        return states.ledger().loans().terms();
    }
}
