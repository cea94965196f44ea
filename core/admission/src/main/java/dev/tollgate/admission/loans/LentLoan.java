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
import java.util.Arrays;
<<<<<<< HEAD
import java.util.HashMap;
import java.util.List;
import java.util.Map;
||||||| constructed merge base
import java.util.List;
import java.util.Map;
=======
import java.util.BitSet;
>>>>>>> 55539368
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The owner's end of a {@link Loan}. It grants terms, and takes back what a lost borrower can no longer be using. */
final class LentLoan extends Loan {
    /** A borrower must log every write-off before it gets a new term, so ending pins must leave it the time to. */
    private static final long WRITE_OFF_GAP = 5 * Timeline.SECOND;

    /** A borrower tells them once a second for as long as it is asked. */
    private static final long ENDINGS_STAND = 3 * Timeline.SECOND;

    private record Told(List<Message.Ending> endings, long at) {}

    private final Consumer<ResourceState> recount;
    /** By line. */
    private final Map<Integer, Told> told = new HashMap<>();

    private @Nullable TermRequest lastProposed;
    private long writtenOffAt = Timeline.LONG_AGO;

    /** By line, the borrower's figures as they were last acted on. */
    private @Nullable Stated[] stated = {};

    /** By line, how much of a quota the borrower should hold, used or not. */
    private long[] standing = {};

    /** Holds every line of which more is out than the standing share that follows from the topology. */
    private final BitSet beyondShare = new BitSet();

    private boolean allReclaimed;

    private record Stated(long need, long lacking, boolean warm) {
        static final Stated IDLE = new Stated(0, 0, false);
    }

    LentLoan(LeaderContext context, Peer borrower, Consumer<ResourceState> recount) {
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
        recount.accept(resource);
    }

    @Override
    void takeUpEstate() {
        super.takeUpEstate();
        stated = Arrays.copyOf(stated, resources().length);
        standing = Arrays.copyOf(standing, stated.length);
        beyondShare.set(0, stated.length);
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
        standing[quota.line] = amount;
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
<<<<<<< HEAD
        ResourceState[] resources = resources();
        Stream.of(demand, earlier)
                .flatMap(said -> awaitedIn(said).stream())
                .filter(wish -> wish.line() < resources.length)
                .forEach(wish -> resources[wish.line()].touch());
        if (demand.endings() != null) {
            demand.endings().forEach((line, endings) -> {
                if (line < resources.length) {
                    told.put(line, new Told(endings, context.time().now()));
                    resources[line].touch();
                }
            });
        }
||||||| constructed merge base
        ResourceState[] resources = resources();
        Stream.of(demand, earlier)
                .flatMap(said -> awaitedIn(said).stream())
                .filter(wish -> wish.line() < resources.length)
                .forEach(wish -> resources[wish.line()].touch());
=======
>>>>>>> 55539368
        Loans committed = states.ledger().loans();
        hearEach(changed, demand.need().length, resource -> {
            int line = resource.line;
            if (demand.returned()[line] > returned(resource)) {
                // A deposed leader can hear of the return of what only its successor has lent.
                raiseReturned(resource, Math.min(demand.returned()[line], committed.lent(resource.index, peer.cell)));
            }
<<<<<<< HEAD
            if (earlier == null
                    || line >= earlier.need().length
                    || earlier.need()[line] != demand.need()[line]
                    || earlier.warm()[line] != demand.warm()[line]
                    || !holdIn(earlier, line).equals(holdIn(demand, line))
                    || resource.tentative() > 0) {
||||||| constructed merge base
            if (earlier == null
                    || line >= earlier.need().length
                    || earlier.need()[line] != demand.need()[line]
                    || earlier.warm()[line] != demand.warm()[line]) {
=======
            Stated now = new Stated(
                    demand.need()[line], demand.lacking() == null ? 0 : demand.lacking()[line], demand.warm()[line]);
            if (!now.equals(stated[line])) {
                stated[line] = now.equals(Stated.IDLE) ? Stated.IDLE : now;
>>>>>>> 55539368
                resource.touch();
            }
        });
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
        return Math.max(0, Math.min(outstanding(resource), usable));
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
        return Math.max(
                Overdraft.unpooled(states, site, this::outstanding),
                Math.min(outstanding(site), Overdraft.unpooled(states, site, this::booked)));
    }

    /** The part of that for which it has asked for pools, since a query that replaces an older one comes under them. */
    long comingUnderPools(ResourceState site) {
        return Math.max(0, unpooled(site) - Overdraft.unpooled(states, site, this::booked));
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

<<<<<<< HEAD
    /** Only what has been lent can be held there, and only what has not is still lacking. */
    Message.Hold hold(ResourceState resource) {
        Message.Hold told = holdIn(demandFor(resource), resource.line);
        if (told.isEmpty()) {
            return told;
        }
        long unmet = Math.max(0, need(resource) - outstanding(resource));
        return told.with(Math.max(0, told.amount() - unmet), Math.min(told.passing(), unmet));
    }

    private static Message.Hold holdIn(Message.@Nullable Demand demand, int line) {
        return demand == null || demand.holds() == null
                ? Message.Hold.NONE
                : demand.holds().getOrDefault(line, Message.Hold.NONE);
    }

    Message.@Nullable Awaited awaited(ResourceState resource) {
        for (Message.Awaited wish : awaitedIn(demandFor(resource))) {
            if (wish.line() == resource.line) {
                return wish;
            }
        }
        return null;
    }

    private static List<Message.Awaited> awaitedIn(Message.@Nullable Demand demand) {
        return demand == null || demand.awaited() == null ? List.of() : demand.awaited();
    }

    List<Message.Ending> endings(ResourceState resource) {
        Told last = told.get(resource.line);
        return last != null && context.time().now() - last.at < ENDINGS_STAND && use(resource) > 0
                ? last.endings
                : List.of();
    }

||||||| constructed merge base
    Message.@Nullable Awaited awaited(ResourceState resource) {
        for (Message.Awaited wish : awaitedIn(demandFor(resource))) {
            if (wish.line() == resource.line) {
                return wish;
            }
        }
        return null;
    }

    private static List<Message.Awaited> awaitedIn(Message.@Nullable Demand demand) {
        return demand == null || demand.awaited() == null ? List.of() : demand.awaited();
    }

=======
>>>>>>> 55539368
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
<<<<<<< HEAD
                                granted,
                                granted.pinned(clockMs),
||||||| constructed merge base
                                granted.pinned(clockMs),
=======
                                granted,
                                granted.pinned(states.estate(), clockMs),
>>>>>>> 55539368
                                resource -> granted.lapses(
                                        resource.resource(), states.ledger().earliestDateMs())))) {
            writtenOffAt = context.time().now();
            proposeWriteOff(new Entry.WriteOff(peer.cell), () -> {});
        }
<<<<<<< HEAD
        // A loan that was signed over comes back at a fence only if its pins have run out.
        return (!granted.request().signedOver().isEmpty() && !granted.over(clockMs))
                || mayHoldPassedOn(granted, granted.standing())
||||||| constructed merge base
        return mayHoldPassedOn(granted, granted.standing())
=======
        IntToLongFunction shares = granted.standing(states.estate());
        return mayHoldPassedOn(granted, shares)
>>>>>>> 55539368
                || holdsMoreThan(
<<<<<<< HEAD
                        granted,
                        granted.standing(),
||||||| constructed merge base
                        granted.standing(),
=======
                        granted,
                        shares,
>>>>>>> 55539368
                        resource -> resource.rule.lapsesWithTheTerm() || granted.remainingMs(clockMs) > 0);
    }

    /** Whether the borrower may hold more than those amounts of a closed resource that rests on this cell's term. */
    private static boolean mayHoldPassedOn(Terms.Granted granted, IntToLongFunction amounts) {
        return granted.request().passedOn().stream().anyMatch(closed -> {
            Long left = granted.leftAfterLapse(closed);
            return left == null || left > amounts.applyAsLong(closed);
        });
    }

<<<<<<< HEAD
    private boolean holdsMoreThan(Terms.Granted granted, Map<Integer, Long> amounts, Predicate<ResourceState> lapses) {
        for (ResourceState resource : resources()) {
||||||| constructed merge base
    private boolean holdsMoreThan(Map<Integer, Long> amounts, Predicate<ResourceState> lapses) {
        for (ResourceState resource : resources()) {
=======
    private boolean holdsMoreThan(Terms.Granted granted, IntToLongFunction amounts, Predicate<ResourceState> lapses) {
        ResourceState[] resources = resources();
        boolean implied = granted.request().impliesShares();
        if (!implied) {
            beyondShare.set(0, resources.length);
        }
        for (int line = beyondShare.nextSetBit(0); line >= 0; line = beyondShare.nextSetBit(line + 1)) {
            ResourceState resource = resources[line];
>>>>>>> 55539368
            long outstanding = states.ledger().loans().outstanding(resource.index, peer.cell);
<<<<<<< HEAD
            if (outstanding > 0
                    && outstanding > amounts.getOrDefault(resource.index, 0L)
                    && lapses.test(resource)
                    && !granted.isSignedOver(resource.index)) {
||||||| constructed merge base
            if (outstanding > 0 && outstanding > amounts.getOrDefault(resource.index, 0L) && lapses.test(resource)) {
=======
            if (outstanding <= (implied ? resource.rule.standingShare(resource.resource(), states.estate()) : 0)) {
                beyondShare.clear(line);
            } else if (outstanding > amounts.applyAsLong(resource.index) && lapses.test(resource)) {
>>>>>>> 55539368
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
