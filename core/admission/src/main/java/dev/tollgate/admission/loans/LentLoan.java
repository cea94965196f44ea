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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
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

    /** The borrower's gossip has just replaced {@code earlier}. */
    void hear(Message.Demand demand, Message.@Nullable Demand earlier) {
        review();
        TermRequest request = demand.term();
        if (request != null && (lastProposed == null || request.follows(lastProposed))) {
            lastProposed = request;
            context.proposals().add(new Entry.GrantTerm(peer.cell, request), outcome -> {
                review();
                peer.hurry();
            });
        }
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
        Loans committed = states.ledger().loans();
        for (int line = 0; line < Math.min(resources.length, demand.need().length); line++) {
            ResourceState resource = resources[line];
            if (demand.returned()[line] > returned(resource)) {
                // A deposed leader can hear of the return of what only its successor has lent.
                raiseReturned(resource, Math.min(demand.returned()[line], committed.lent(resource.index, peer.cell)));
            }
            if (earlier == null
                    || line >= earlier.need().length
                    || earlier.need()[line] != demand.need()[line]
                    || earlier.warm()[line] != demand.warm()[line]
                    || !holdIn(earlier, line).equals(holdIn(demand, line))
                    || resource.tentative() > 0) {
                resource.touch();
            }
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
                && (mayHoldPassedOn(granted, granted.pinned(clockMs))
                        || holdsMoreThan(
                                granted,
                                granted.pinned(clockMs),
                                resource -> granted.lapses(
                                        resource.resource(), states.ledger().earliestDateMs())))) {
            writtenOffAt = context.time().now();
            proposeWriteOff(new Entry.WriteOff(peer.cell), () -> {});
        }
        // A loan that was signed over comes back at a fence only if its pins have run out.
        return (!granted.request().signedOver().isEmpty() && !granted.over(clockMs))
                || mayHoldPassedOn(granted, granted.standing())
                || holdsMoreThan(
                        granted,
                        granted.standing(),
                        resource -> resource.rule.lapsesWithTheTerm() || granted.remainingMs(clockMs) > 0);
    }

    /** Whether the borrower may hold more than those amounts of a closed resource that rests on this cell's term. */
    private static boolean mayHoldPassedOn(Terms.Granted granted, Map<Integer, Long> amounts) {
        return granted.request().passedOn().stream().anyMatch(closed -> {
            Long left = granted.leftAfterLapse(closed);
            return left == null || left > amounts.getOrDefault(closed, 0L);
        });
    }

    private boolean holdsMoreThan(Terms.Granted granted, Map<Integer, Long> amounts, Predicate<ResourceState> lapses) {
        for (ResourceState resource : resources()) {
            long outstanding = states.ledger().loans().outstanding(resource.index, peer.cell);
            if (outstanding > 0
                    && outstanding > amounts.getOrDefault(resource.index, 0L)
                    && lapses.test(resource)
                    && !granted.isSignedOver(resource.index)) {
                return true;
            }
        }
        return false;
    }

    /** A fence also frees the standing shares. Returns whether anything is still out. */
    private boolean reclaim() {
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
        return anyOut;
    }
}
