package dev.tollgate.replica.raft;

import dev.tollgate.replica.store.Position;
import java.util.Collection;
import java.util.Comparator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a replica may do, given that its disk may be old. It is checked in testing/spin/restart.
 *
 * <p>It takes no part until every other replica has told it where it stands. The highest term and position among them
 * are its floor, which covers any vote or acknowledgement that it gave and has forgotten.
 */
final class RestartRule {
    private record Floor(long term, Position position) {}

    private final Supplier<Position> ownLast;
    private @Nullable Floor floor;
    private boolean caughtUp;

    RestartRule(Supplier<Position> ownLast) {
        this.ownLast = ownLast;
    }

    /** {@code term} is the highest of the others' and its own, and must be on its disk by now. */
    synchronized void learn(long term, Collection<Standing> others) {
        floor = new Floor(
                term,
                others.stream()
                        .map(Standing::last)
                        .max(Comparator.naturalOrder())
                        .orElse(Position.NONE));
    }

    /** A log needs a leader, and a leader a majority of votes. So if a majority has no term, it has lost its disks. */
    static boolean majorityWasEmptied(Collection<Standing> all) {
        return all.stream().anyMatch(one -> !one.last().equals(Position.NONE))
                && 2 * all.stream().filter(one -> one.term() == 0).count() > all.size();
    }

    synchronized boolean knowsFloor() {
        return floor != null;
    }

    synchronized long floorTerm() {
        return floor == null ? 0 : floor.term;
    }

    synchronized Position floorPosition() {
        return floor == null ? Position.NONE : floor.position;
    }

    /** Once true it stays so: from there on plain Raft holds. */
    boolean caughtUp() {
        Position last = ownLast.get();
        synchronized (this) {
            caughtUp |= floor != null && last.reaches(floor.position);
            return caughtUp;
        }
    }

    synchronized boolean mayFollow(long leaderTerm) {
        return floor != null && leaderTerm >= floor.term;
    }

    boolean mayVoteFor(long term, Position candidateLast) {
        return knowsFloor() && term > floorTerm() && (caughtUp() || candidateLast.reaches(floorPosition()));
    }

    boolean mayStand(long term) {
        return caughtUp() && term > floorTerm();
    }
}
