package dev.tollgate.admission.loans;

import dev.tollgate.admission.Message;
import dev.tollgate.admission.state.LeaderContext;
import dev.tollgate.admission.state.Overdraft;
import dev.tollgate.admission.state.Peer;
import dev.tollgate.admission.state.ResourceState;
import dev.tollgate.admission.state.Timeline;
import dev.tollgate.ledger.Entry;
import dev.tollgate.ledger.LedgerView;
import dev.tollgate.ledger.LoanRule;
import dev.tollgate.ledger.Loans;
import dev.tollgate.ledger.TermRequest;
import dev.tollgate.ledger.Terms;
import dev.tollgate.model.CoreHours;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.BiConsumer;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The owner's end of a {@link Loan}. It grants terms, and takes back what a lost borrower can no longer be using. */
final class LentLoan extends Loan {
    /** A borrower must log every write-off before it gets a new term, so ending pins must leave it the time to. */
    private static final long WRITE_OFF_GAP = 5 * Timeline.SECOND;

    // The columns of what is counted.
    private static final int OUT = 0;
    private static final int USE = 1;
    private static final int STRANDED = 2;
    private static final int TENTATIVE = 3;
    private static final int NEED = 4;
    private static final int MANNER = 5;
    private static final int UNPOOLED = 6;
    private static final int COLUMNS = 7;

    private final BiConsumer<LentLoan, ResourceState> recount;

    private @Nullable TermRequest lastProposed;
    private long writtenOffAt = Timeline.LONG_AGO;

    /** The lines of whose use the borrower was last told, whatever it was. */
    final BitSet concerned = new BitSet();

    /** A row for each line: what the loan last counted for in its {@link Lending}. */
    private long[] counted = {};

    /** By line, how much of a quota the borrower should hold, used or not. */
    private long[] standing = {};

    /** Holds every line of which more is out than the standing share that follows from the topology. */
    private final BitSet beyondShare = new BitSet();

    private boolean allReclaimed;

    LentLoan(LeaderContext context, Peer borrower, BiConsumer<LentLoan, ResourceState> recount) {
        super(context, borrower, context.states().cell(), borrower.cell);
        this.recount = recount;
    }

    /** Nothing is lent to a borrower until it has logged the last write-off. */
    @Override
    Cover cover() {
        return states.ledger().loans().terms().lapsed(peer.cell) ? Cover.OVER : Cover.FRESH;
    }

    @Override
    void recount(ResourceState resource) {
        recount.accept(this, resource);
    }

    @Override
    boolean isAwaited(ResourceState resource) {
        Message.Demand demand = demandFor(resource);
        long[] lacking = demand == null ? null : demand.lacking();
        long knownToBorrower = told.get(resource.line, Offers.LENT) - returned(resource);
        return (lacking != null && lacking[resource.line] > 0) || need(resource) > knownToBorrower;
    }

    @Override
    void takeUpEstate() {
        super.takeUpEstate();
        counted = Arrays.copyOf(counted, resources().length * COLUMNS);
        standing = Arrays.copyOf(standing, resources().length);
        beyondShare.set(0, standing.length);
        // A request may have been refused only since it was of this version.
        lastProposed = null;
    }

    @Override
    void logged(ResourceState resource) {
        super.logged(resource);
        beyondShare.set(resource.line);
        allReclaimed = false;
    }

    long standing(ResourceState quota) {
        return standing[quota.line];
    }

    void setStanding(ResourceState quota, long amount) {
        if (standing[quota.line] != amount) {
            standing[quota.line] = amount;
            told.mayHaveChanged(quota.line);
        }
    }

    /** The resource is short. A borrower that has any to hand back is told at once, but only once. */
    void recall(ResourceState resource) {
        int line = resource.line;
        boolean knows = told.get(line, Offers.ALLOWANCE) == 0 && told.get(line, Offers.STANDING) <= standing(resource);
        if (!knows && outstanding(resource) > Math.max(use(resource), standing(resource))) {
            peer.hurry();
        }
    }

    /** Brings its part of the sums up to date. Returns whether anything that the owner acts on has changed. */
    boolean countIn(Lending sums, ResourceState resource) {
        int row = resource.line * COLUMNS;
        long out = count(row + OUT, outstanding(resource));
        long use = count(row + USE, use(resource));
        long stranded = count(row + STRANDED, stranded(resource));
        long tentative = count(row + TENTATIVE, tentativeUse(resource));
        long need = count(row + NEED, need(resource));
        long manner = count(row + MANNER, follows(resource) ? (isWarm(resource) ? 2 : 1) : 0);
        if (!states.poolsOf(resource).isEmpty()) {
            counted[row + UNPOOLED] = unpooled(resource, this::need);
        }
        sums.lent += out;
        sums.used += use;
        sums.stranded += stranded;
        sums.tentative += tentative;
        // The first word of a borrower's brings it back into the division of a quota.
        sums.settlesAll |= manner != 0 && manner == counted[row + MANNER];
        told.mayHaveChanged(resource.line);
        return (out | use | stranded | tentative | need | manner) != 0;
    }

    /** Returns by how much it has risen. */
    private long count(int place, long figure) {
        long rise = figure - counted[place];
        counted[place] = figure;
        return rise;
    }

    /** Takes the borrower's whole demand, in which those lines may have changed, or any if they are null. */
    void hear(Message.Demand demand, int @Nullable [] changed) {
        review();
        TermRequest request = demand.term();
        if (request != null && (lastProposed == null || request.follows(lastProposed))) {
            lastProposed = request;
            context.proposals().add(new Entry.GrantTerm(peer.cell, request), outcome -> {
                review();
                peer.hurry();
            });
        }
        Loans committed = states.ledger().loans();
        hearEach(changed, demand.need().length, resource -> {
            int line = resource.line;
            if (demand.returned()[line] > returned(resource)) {
                // A deposed leader can hear of the return of what only its successor has lent.
                raiseReturned(resource, Math.min(demand.returned()[line], committed.lent(resource.index, peer.cell)));
            }
            recount(resource);
            // A top-up that has yet to go out may be all that it lacks.
            if (isAwaited(resource) && told.get(line, Offers.LENT) < committed.lent(resource.index, peer.cell)) {
                peer.hurry();
            }
        });
        ResourceState[] resources = resources();
        for (int line = demand.need().length; changed == null && line < resources.length; line++) {
            recount(resources[line]);
        }
    }

    /** Returns whether something is out that time alone may bring back. */
    boolean sweep() {
        review();
        boolean mayLapse = writeOffIfDue();
        return (state() == State.FENCED && reclaim()) || mayLapse;
    }

    void lend(ResourceState resource, long amount) {
        raiseLent(resource, lent(resource) + amount);
    }

    /** Whether the borrower has said what it needs of the resource, and would hand back what it does not. */
    boolean follows(ResourceState resource) {
        return demandFor(resource) != null;
    }

    /**
     * Whether this cell counts more as returned than the borrower says, with no write-off to explain it. Gossip of release
     * 0.3.0 that was meant for another cell could do that.
     */
    boolean overcountsReturns(ResourceState resource) {
        Message.Demand demand = demandFor(resource);
        return demand != null && demand.returned()[resource.line] < returned(resource) && cover() == Cover.FRESH;
    }

    /** All that a silent cell holds counts as needed, since none of it can be recalled. */
    long need(ResourceState resource) {
        Message.Demand demand = demandFor(resource);
        return demand == null ? outstanding(resource) : demand.need()[resource.line];
    }

    /** Cores that the borrower lacks in a site's pools are not in its use, though it may hold others there idle. */
    long use(ResourceState resource) {
        long usable = need(resource);
        for (ResourceState pool : states.poolsOf(resource)) {
            usable -= need(pool) - use(pool);
        }
        return Math.max(spentOrOwed(resource), Math.min(outstanding(resource), usable));
    }

    /** A debt of core-hours is in use before it is lent for, so that no query of any cell gets ahead of it. */
    private long spentOrOwed(ResourceState resource) {
        Message.Demand demand = resource.rule == LoanRule.BUDGET ? demandFor(resource) : null;
        if (demand == null || !CoreHours.isBudget(resource.resource().name())) {
            return 0;
        }
        long[] lacking = demand.lacking();
        return Math.max(0, need(resource) - (lacking == null ? 0 : lacking[resource.line]));
    }

    /** What a silent borrower holds and may not be using. What it has said that it spent of a budget stays spent. */
    long stranded(ResourceState resource) {
        if (state().followsNeed()) {
            return 0;
        }
        Message.Gossip last = peer.latest();
        long[] spent = resource.rule == LoanRule.BUDGET && last != null
                ? last.asBorrower().need()
                : new long[0];
        return Math.max(0, outstanding(resource) - (resource.line < spent.length ? spent[resource.line] : 0));
    }

    /** What the borrower may hold of a site outside its pools. */
    long unpooled(ResourceState site) {
        Message.Gossip gossip = peer.latest();
        // The owner asks at each of its own queries. No count follows a change of what is held, which older releases
        // tell.
        return gossip == null || gossip.asBorrower().held() == null
                ? counted[site.line * COLUMNS + UNPOOLED]
                : unpooled(site, this::booked);
    }

    private long unpooled(ResourceState site, ToLongFunction<ResourceState> booked) {
        return Math.max(
                Overdraft.unpooled(states, site, this::outstanding),
                Math.min(outstanding(site), Overdraft.unpooled(states, site, booked)));
    }

    /** The part of that for which it has asked for pools, since a query that replaces an older one comes under them. */
    long comingUnderPools(ResourceState site) {
        return Math.max(0, unpooled(site, this::booked) - Overdraft.unpooled(states, site, this::booked));
    }

    private long booked(ResourceState resource) {
        Message.Demand demand = demandFor(resource);
        long[] held = demand == null ? null : demand.held();
        return need(resource) - (held == null ? 0 : held[resource.line]);
    }

    /** The part of its use that the borrower gives up if it is lent no more. */
    long tentativeUse(ResourceState resource) {
        Message.Demand demand = demandFor(resource);
        long[] lacking = demand == null ? null : demand.lacking();
        return lacking == null ? 0 : Math.max(0, use(resource) - (need(resource) - lacking[resource.line]));
    }

    boolean isWarm(ResourceState resource) {
        Message.Demand demand = demandFor(resource);
        return demand != null && demand.warm()[resource.line];
    }

    Message.@Nullable Grant grant() {
        Loans loans = states.ledger().loans();
        Terms.Granted granted = loans.terms().grantedTo(peer.cell);
        if (granted == null) {
            return null;
        }
        long[] returned = granted.lapsed()
                ? Arrays.stream(resources())
                        .mapToLong(resource -> loans.returned(resource.index, peer.cell))
                        .toArray()
                : null;
        return new Message.Grant(granted.request().withoutPins(), granted.lapses(), granted.lapsedToMs(), returned);
    }

    private Message.@Nullable Demand demandFor(ResourceState resource) {
        Message.Gossip gossip = peer.latest();
        return gossip != null
                        && state().followsNeed()
                        && resource.line < gossip.asBorrower().need().length
                ? gossip.asBorrower()
                : null;
    }

    private boolean writeOffIfDue() {
        Terms.Granted granted = states.ledger().loans().terms().grantedTo(peer.cell);
        if (granted == null) {
            return false;
        }
        long clockMs = states.ledger().clockMs();
        if (granted.remainingMs(clockMs) == 0
                && context.time().now() - writtenOffAt >= WRITE_OFF_GAP
                && (mayHoldPassedOn(granted, granted.pinned(states.estate(), clockMs))
                        || holdsMoreThan(
                                granted,
                                granted.pinned(states.estate(), clockMs),
                                resource -> granted.lapses(
                                        resource.resource(), states.ledger().earliestDateMs())))) {
            writtenOffAt = context.time().now();
            proposeWriteOff(new Entry.WriteOff(peer.cell), () -> {});
        }
        IntToLongFunction shares = granted.standing(states.estate());
        // A loan that was signed over comes back at a fence only if its pins have run out.
        return (!granted.request().signedOver().isEmpty() && !granted.over(clockMs))
                || mayHoldPassedOn(granted, shares)
                || holdsMoreThan(
                        granted,
                        shares,
                        resource -> resource.rule.lapsesWithTheTerm() || granted.remainingMs(clockMs) > 0);
    }

    /** Whether the borrower may hold more than those amounts of a closed resource that rests on this cell's term. */
    private static boolean mayHoldPassedOn(Terms.Granted granted, IntToLongFunction amounts) {
        return granted.request().passedOn().stream().anyMatch(closed -> {
            Long left = granted.leftAfterLapse(closed);
            return left == null || left > amounts.applyAsLong(closed);
        });
    }

    private boolean holdsMoreThan(Terms.Granted granted, IntToLongFunction amounts, Predicate<ResourceState> lapses) {
        ResourceState[] resources = resources();
        boolean implied = granted.request().impliesShares();
        if (!implied) {
            beyondShare.set(0, resources.length);
        }
        for (int line = beyondShare.nextSetBit(0); line >= 0; line = beyondShare.nextSetBit(line + 1)) {
            ResourceState resource = resources[line];
            long outstanding = states.ledger().loans().outstanding(resource.index, peer.cell);
            if (outstanding <= (implied ? resource.rule.standingShare(resource.resource(), states.estate()) : 0)) {
                beyondShare.clear(line);
            } else if (outstanding > amounts.applyAsLong(resource.index)
                    && lapses.test(resource)
                    && !granted.isSignedOver(resource.index)) {
                return true;
            }
        }
        return false;
    }

    /** A fence also frees the standing shares. Returns whether anything is still out. */
    private boolean reclaim() {
        if (allReclaimed) {
            return false;
        }
        LedgerView ledger = states.ledger();
        boolean anyOut = false;
        for (ResourceState resource : resources()) {
            if (outstanding(resource) > 0 && !ledger.mayHaveSpent(peer.cell, resource.resource())) {
                raiseReturned(
                        resource,
                        ledger.loans().lent(resource.index, peer.cell) - ledger.stillInUse(resource.index, peer.cell));
            }
            anyOut |= outstanding(resource) > 0;
        }
        allReclaimed = !anyOut;
        return anyOut;
    }
}
