package dev.tollgate.admission.state;

import dev.tollgate.admission.cells.PeerCell;
import dev.tollgate.admission.liveness.Agent;
import dev.tollgate.admission.scheduling.Booking;
import dev.tollgate.admission.waiting.RecentDemand;
import dev.tollgate.model.Resource;
import java.util.ArrayList;
import java.util.List;

/** One resource as this cell's leader sees it: the committed accounts, and what it has planned ahead of them. */
public final class ResourceState {
    /** A booking's share of this resource that the cell does not hold yet. */
    public record Shortfall(Booking booking, int claim, long amount) {}

    public final int index;
    public final boolean owned;
    /** Oldest first. */
    public final List<Shortfall> shortfalls = new ArrayList<>();
    /** If it is owned: the borrowers whose need is not met, longest waiting first. */
    public final List<PeerCell> unmetBorrowers = new ArrayList<>();

    public final RecentDemand demand = new RecentDemand();

    public Resource resource;
    /** Its place among its owner's resources, which is its place in news. */
    public int line;
    /** By committed admissions. */
    public long reserved;
    /** By bookings, out of what the cell holds. */
    public long earmarked;
    /** By bookings, and not held yet: the sum of the shortfalls. */
    public long lacking;
    /** For a query that has waited long. */
    public long held;
    /** What is out with all borrowers if it is owned, and otherwise what is borrowed. */
    public long onLoan;

    /** If it has moved to this cell: the most that may still be in use under its former owners. */
    public long withheld;

    public long usedByOthers;
    public long healthy = Agent.FULLY_HEALTHY;
    public boolean reachable = true;
    /** No more can be borrowed while this is so. */
    public boolean ownerSilent;
    /** The loan may be more than the owner can spare, since a capacity has been lowered, and takes no new work. */
    public boolean loanInDoubt;
    /** The version of the topology under which the owner must say that the resource is within its capacity. */
    public long loweredInVersion;
    /** The loan's term is too near its end for new work, or is not known to this leader. */
    public boolean termShort;
    /** How much of a borrowed quota may be used whatever becomes of its owner. */
    public long share;
    /** Counted by {@link StallDetector}. */
    public long silentReviews;
    /** When a query last found no room here. */
    public long foundFullAt = Timeline.LONG_AGO;
    /** The arrival stamp of the query that waits for news of a release here. */
    public long doubtedBy = Timeline.LONG_AGO;

    public long lastBookedAt = Timeline.LONG_AGO;
    /** The need that the owner was last asked to meet. */
    public long needAsked;

    boolean changed;

    ResourceState(int index, Resource resource, boolean owned) {
        this.index = index;
        this.resource = resource;
        this.owned = owned;
    }

    public long capacity() {
        return Math.min(resource.capacity(), healthy);
    }

    /** What this cell has reserved or planned. */
    public long need() {
        return reserved + earmarked + lacking + held;
    }

    public long used() {
        return need() + usedByOthers;
    }

    /** What the cell may reserve without asking anyone. */
    public long holding() {
        return owned ? capacity() - withheld - onLoan : onLoan;
    }

    /** What the cell holds and has not earmarked. It is negative after a loss of capacity. */
    public long spare() {
        return holding() - reserved - earmarked;
    }

    /** Whether a booking can have that much at once. */
    public boolean canEarmark(long amount) {
        return amount <= usable() - reserved - earmarked;
    }

    /** The part of the holding that may take new work. */
    private long usable() {
        return loanInDoubt || termShort ? Math.min(onLoan, share) : holding();
    }

    /** The most that the cell could come to hold, if every idle loan came back. */
    public long attainable() {
        long unused = capacity() - usedByOthers;
        return ownerSilent ? Math.min(unused, usable()) : unused;
    }

    public long free() {
        return Math.max(0, attainable() - need());
    }

    /** Whether capacity or health has fallen below what is already earmarked. */
    public boolean overdrawn() {
        return !canEarmark(0)
                || reserved + earmarked > capacity()
                || (healthy < resource.capacity() && used() - lacking > healthy);
    }
}
