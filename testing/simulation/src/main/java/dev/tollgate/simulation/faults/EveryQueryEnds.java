package dev.tollgate.simulation.faults;

import dev.tollgate.ledger.LedgerView;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Ownership;
import dev.tollgate.replay.world.Scheduler;
import dev.tollgate.replay.world.World;
import dev.tollgate.simulation.invariants.Violation;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Once faults end, every request is settled, every lease ends, and what a fenced cell borrowed can be taken back. */
final class EveryQueryEnds {
    /** Longer than a waiting query, a run and an election together. */
    private static final long TO_SETTLE = 40 * Scheduler.SECOND;

    /** Longer than the longest lease, and than a fence must wait for it. */
    private static final long TO_DRAIN = 200 * Scheduler.SECOND;

    /** Longer than any message is late, and than a deposed leader runs on. */
    private static final long STRAGGLERS = 7 * Scheduler.SECOND;

    /** More than a month, even for a leader whose date is wrong. */
    private static final Duration LATER = Duration.ofDays(62);

    private final World world;
    private final Calls calls;
    private boolean billsAreOver;

    EveryQueryEnds(World world, Calls calls) {
        this.world = world;
        this.calls = calls;
    }

    /** Once its period has ended, all of every budget is back too, whatever a lost cell had of it. */
    void awaitInALaterMonth() {
        world.moveDateOn(LATER);
        billsAreOver = true;
        await();
    }

    void await() {
        Scheduler scheduler = world.scheduler();
        long calmAt = scheduler.now();
        scheduler.runUntil(calmAt + STRAGGLERS);
        while (!calls.open().isEmpty()
                || calls.hasPlans()
                || anyUndecided()
                || unfinished().isPresent()) {
            if (!calls.open().isEmpty() && scheduler.now() > calmAt + TO_SETTLE) {
                throw new Violation(this, "still open: " + calls.open().get(0));
            }
            if (scheduler.now() > calmAt + TO_SETTLE && anyOwedADecision(scheduler.now() - calmAt - TO_SETTLE)) {
                throw new Violation(this, "a query was never decided");
            }
            if (scheduler.now() > calmAt + TO_DRAIN) {
                throw new Violation(this, unfinished().orElse("a client never finished"));
            }
            scheduler.runUntil(scheduler.now() + Scheduler.SECOND / 2);
        }
    }

    /** A query that was sent only once has no open call, but may still be waiting, and be given a lease. */
    private boolean anyUndecided() {
        return world.groups().stream()
                .flatMap(group -> group.running().stream())
                .anyMatch(leader -> leader.peek().waiting() > 0);
    }

    /** One that fits after its client has left is kept for its own lease's length, so it may be that much later. No call is open by then. */
    private boolean anyOwedADecision(long overdue) {
        return world.groups().stream()
                .flatMap(group -> group.running().stream())
                .anyMatch(leader -> leader.peek().waiting()
                        > leader.unclaimedQueries().stream()
                                .filter(query -> overdue <= Scheduler.micros(query.leaseS()))
                                .count());
    }

    private Optional<String> unfinished() {
        return world.groups().stream()
                .filter(group -> !group.isStopped())
                .flatMap(group -> unfinished(group.books()).map(what -> "cell " + group.cell() + " " + what).stream())
                .findFirst();
    }

    private Optional<String> unfinished(LedgerView view) {
        if (view.liveLeases() + view.replacedLeases() > 0) {
            return Optional.of("has a lease that never ends");
        }
        // No other cell listens to one that is fenced, and it admits nothing again.
        if (view.fenced(view.cell())) {
            return Optional.empty();
        }
        if (view.estate().cellCount() != world.groups().size()) {
            return Optional.of("never hears of a new cell, or that is never founded");
        }
        return IntStream.range(0, view.estate().resourceCount())
                .filter(resource -> view.custody().withheld(resource) > spentBeforeItMoved(view, resource))
                .mapToObj(resource ->
                        "still withholds " + view.estate().resource(resource).name())
                .findFirst()
                .or(() -> world.groups().stream()
                        .filter(lost -> lost.isStopped() && !hasTakenBack(view, lost.cell()))
                        .map(lost -> "never takes back its loans from cell " + lost.cell())
                        .findFirst());
    }

    /**
     * Bills outlive their leases, so a budget's heir must withhold them until their period ends, and a lost cell cannot
     * say what it spent. Anything else drains to 0.
     */
    private long spentBeforeItMoved(LedgerView heir, int resource) {
        Estate estate = heir.estate();
        if (!estate.resource(resource).isBudget() || billsAreOver) {
            return 0;
        }
        List<Ownership.Move> moves = estate.moves().stream()
                .filter(move -> estate.successor(move.from()) == resource)
                .toList();
        return moves.stream().anyMatch(move -> isLost(move.formerOwner()))
                ? Long.MAX_VALUE
                : moves.stream().mapToLong(this::mayHaveBeenSpent).sum();
    }

    /** A lost borrower may have spent all of its loan. */
    private long mayHaveBeenSpent(Ownership.Move move) {
        LedgerView former = world.group(move.formerOwner()).books();
        return world.groups().stream()
                .filter(group -> isLost(group.cell())
                        ? group.cell() < former.estate().cellCount() && move.from() < former.reserved().length
                        : move.from() < group.books().reserved().length)
                .mapToLong(group -> isLost(group.cell())
                        ? former.loans().outstanding(move.from(), group.cell())
                        : group.books().reserved()[move.from()])
                .sum();
    }

    private boolean isLost(int cell) {
        return world.group(cell).isStopped();
    }

    private boolean hasTakenBack(LedgerView view, int lost) {
        return view.fenced(lost)
                && Arrays.stream(view.estate().ownedBy(view.cell()))
                        .filter(resource -> billsAreOver
                                || !view.estate().resource(resource).isBudget())
                        .allMatch(resource -> view.loans().outstanding(resource, lost) == 0);
    }
}
