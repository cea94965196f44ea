package dev.tollgate.simulation.faults;

import dev.tollgate.ledger.LedgerView;
import dev.tollgate.model.Estate;
import dev.tollgate.replay.world.ReplicaGroup;
import dev.tollgate.replay.world.Scheduler;
import dev.tollgate.replay.world.World;
import dev.tollgate.simulation.invariants.Violation;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Once faults end, every request is settled, every lease ends, and what a fenced cell borrowed can be taken back. */
final class EveryQueryEnds {
    /** Longer than a waiting query, a run and an election together. */
    private static final long TO_SETTLE = 40 * Scheduler.SECOND;

    /** Longer than the longest lease, and than a fence must wait for it. */
    private static final long TO_DRAIN = 200 * Scheduler.SECOND;

    /** Longer than any message is late, and than a deposed leader runs on. */
    private static final long STRAGGLERS = 7 * Scheduler.SECOND;

    private final World world;
    private final Calls calls;

    EveryQueryEnds(World world, Calls calls) {
        this.world = world;
        this.calls = calls;
    }

    void await() {
        Scheduler scheduler = world.scheduler();
        long calmAt = scheduler.now();
        scheduler.runUntil(calmAt + STRAGGLERS);
        while (!calls.open().isEmpty() || calls.hasPlans() || anyUndecided() || !drained()) {
            if (!calls.open().isEmpty() && scheduler.now() > calmAt + TO_SETTLE) {
                throw new Violation(this, "still open: " + calls.open().get(0));
            }
            if (anyUndecided() && scheduler.now() > calmAt + TO_SETTLE) {
                throw new Violation(this, "a query was never decided");
            }
            if (scheduler.now() > calmAt + TO_DRAIN) {
                throw new Violation(this, "a lease never ended, or a fence or a move never took effect");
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

    private boolean drained() {
        List<ReplicaGroup> stopped =
                world.groups().stream().filter(ReplicaGroup::isStopped).toList();
        return world.groups().stream()
                .filter(group -> !group.isStopped())
                .map(ReplicaGroup::books)
                .allMatch(view -> view.liveLeases() == 0
                        && view.estate().cellCount() == world.groups().size()
                        && IntStream.range(0, view.custody().withheld().length)
                                .allMatch(resource ->
                                        view.custody().withheld(resource) <= spentBeforeItMoved(view, resource))
                        && stopped.stream().allMatch(lost -> hasTakenBack(view, lost.cell())));
    }

    /** Bills outlive their leases, so a budget's heir must withhold them until their period ends. Anything else drains to 0. */
    private long spentBeforeItMoved(LedgerView heir, int resource) {
        Estate estate = heir.estate();
        if (!estate.resource(resource).isBudget()) {
            return 0;
        }
        return estate.moves().stream()
                .filter(move -> estate.successor(move.from()) == resource)
                .mapToLong(move -> world.groups().stream()
                        .filter(group -> !group.isStopped())
                        .map(group -> group.books().reserved())
                        .mapToLong(reserved -> move.from() < reserved.length ? reserved[move.from()] : 0)
                        .sum())
                .sum();
    }

    private static boolean hasTakenBack(LedgerView view, int lost) {
        return view.fenced(lost)
                && Arrays.stream(view.estate().ownedBy(view.cell()))
                        .allMatch(resource -> view.loans().outstanding(resource, lost) == 0);
    }
}
