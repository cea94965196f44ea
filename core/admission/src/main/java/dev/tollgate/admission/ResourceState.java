package dev.tollgate.admission;

import dev.tollgate.model.Resource;
import java.util.ArrayList;
import java.util.List;

/** One resource as this cell's leader sees it: the committed accounts, and what it has planned ahead of them. */
final class ResourceState {
    /** A booking's share of this resource that the cell does not hold yet. */
    record Shortfall(Booking booking, int claim, long amount) {}

    final int index;
    final boolean owned;
    /** Oldest first. */
    final List<Shortfall> shortfalls = new ArrayList<>();
    /** If it is owned: the borrowers whose need is not met, longest waiting first. */
    final List<Peer> unmetBorrowers = new ArrayList<>();

    final RecentDemand demand = new RecentDemand();

    Resource resource;
    /** Its place among its owner's resources, which is its place in news. */
    int line;
    /** By committed admissions. */
    long reserved;
    /** By bookings, out of what the cell holds. */
    long earmarked;
    /** By bookings, and not held yet: the sum of the shortfalls. */
    long lacking;
    /** For a query that has waited long. */
    long held;
    /** What is out with all borrowers if it is owned, and otherwise what is borrowed. */
    long onLoan;

    /** If it has moved to this cell: the most that may still be in use under its former owners. */
    long withheld;

    long usedByOthers;
    long healthy = Agent.FULLY_HEALTHY;
    boolean reachable = true;
    /** No more can be borrowed while this is so. */
    boolean ownerSilent;
    /** The loan may be more than the owner can spare, since a capacity has been lowered, and takes no new work. */
    boolean loanInDoubt;
    /** The version of the topology under which the owner must say that the resource is within its capacity. */
    long loweredInVersion;
    /** The loan's term is too near its end for new work, or is not known to this leader. */
    boolean termShort;
    /** How much of a borrowed quota may be used whatever becomes of its owner. */
    long share;
    /** Counted by {@link StallDetector}. */
    long silentReviews;
    /** When a query last found no room here. */
    long foundFullAt = Timeline.LONG_AGO;
    /** The arrival stamp of the query that waits for news of a release here. */
    long doubtedBy = Timeline.LONG_AGO;

    long lastBookedAt = Timeline.LONG_AGO;
    /** The need that the owner was last asked to meet. */
    long needAsked;

    boolean changed;

    ResourceState(int index, Resource resource, boolean owned) {
        this.index = index;
        this.resource = resource;
        this.owned = owned;
    }

    long capacity() {
        return Math.min(resource.capacity(), healthy);
    }

    /** What this cell has reserved or planned. */
    long need() {
        return reserved + earmarked + lacking + held;
    }

    long used() {
        return need() + usedByOthers;
    }

    /** What the cell may reserve without asking anyone. */
    long holding() {
        return owned ? capacity() - withheld - onLoan : onLoan;
    }

    /** What the cell holds and has not earmarked. It is negative after a loss of capacity. */
    long spare() {
        return holding() - reserved - earmarked;
    }

    /** Whether a booking can have that much at once. */
    boolean canEarmark(long amount) {
        return amount <= usable() - reserved - earmarked;
    }

    /** The part of the holding that may take new work. */
    private long usable() {
        return loanInDoubt || termShort ? Math.min(onLoan, share) : holding();
    }

    /** The most that the cell could come to hold, if every idle loan came back. */
    long attainable() {
        long unused = capacity() - usedByOthers;
        return ownerSilent ? Math.min(unused, usable()) : unused;
    }

    long free() {
        return Math.max(0, attainable() - need());
    }

    /** Whether capacity or health has fallen below what is already earmarked. */
    boolean overdrawn() {
        return !canEarmark(0)
                || reserved + earmarked > capacity()
                || (healthy < resource.capacity() && used() - lacking > healthy);
    }
}
