package dev.tollgate.admission.state;

import dev.tollgate.ledger.LoanRule;
import dev.tollgate.model.Resource;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One resource as this cell's leader sees it: the committed accounts, and what it has planned ahead of them. Each group
 * of figures has one writer, and every change puts the resource up for review.
 */
public final class ResourceState implements Cloneable {
    public final int index;

    /** Its place among its owner's resources, which is its place in gossip. */
    public final int line;

    public final boolean owned;
    public final LoanRule rule;

    private Consumer<ResourceState> onChange;
    boolean changed;

    /** The resources that have changed in any way since a {@link FrozenRoom} was last made. */
    private final BitSet unfrozen;

    /** If it is a pool whose idle cores are being lent: where it marks its place at each change. */
    private @Nullable BitSet changedPools;

    private int placeAmongPools;

    /** Of a site with guarantees, its shared pool and then the guarantees. In a copy too they are the originals. */
    List<ResourceState> pools = List.of();

    // From the ledger.
    private Resource resource;
    private long nominal;
    private long reserved;
    private long withheld;
    private long loweredInVersion;

    // From the bookings and the waiting room.
    private long earmarked;
    private long lacking;
    private long owed;
    private long held;
    private long lastBookedAt = Timeline.LONG_AGO;

    // From the probes.
    private long healthy = Long.MAX_VALUE;
    private long healthFellAt = Timeline.LONG_AGO;
    private boolean reachable = true;

    // From the loans.
    private long onLoan;
    private long usableCeiling = Long.MAX_VALUE;
    private long usedByOthers;
    private boolean ownerSilent;
    private boolean mayBeDraining;
    private long stranded;
    private long strandedSince = Timeline.NEVER;
    private long tentative;
    private long overdraft;

    // While the need stays in this range and nothing else changes, the loans have nothing to do about it.
    private long quietFrom = Long.MAX_VALUE;
    private long quietTo;

    // Only in an overlay's copy: what counts as free whatever else holds, and whether there is nothing else.
    private long ownRoom;
    private boolean nothingElse;

    ResourceState(
            int index, int line, Resource resource, boolean owned, Consumer<ResourceState> onChange, BitSet unfrozen) {
        this.unfrozen = unfrozen;
        this.index = index;
        this.line = line;
        this.resource = resource;
        nominal = resource.capacity();
        this.owned = owned;
        this.onChange = onChange;
        rule = LoanRule.of(resource);
    }

    public Resource resource() {
        return resource;
    }

    /** By committed admissions. */
    public long reserved() {
        return reserved;
    }

    /** If it has moved to this cell: the most that may still be in use under its former owners. */
    public long withheld() {
        return withheld;
    }

    /** The last version of the topology that may have lowered its capacity, whether proposed or committed. */
    public long loweredInVersion() {
        return loweredInVersion;
    }

    /** By bookings, out of what the cell holds. */
    public long earmarked() {
        return earmarked;
    }

    /** By bookings, and not held yet. */
    public long lacking() {
        return lacking;
    }

    /** The part of what is lacking that is a debt of core-hours. Unlike a booking, it is never given up. */
    public long owed() {
        return owed;
    }

    /** Kept free for a waiting query of any cell. Only plans heed it. */
    public long held() {
        return held;
    }

    public long lastBookedAt() {
        return lastBookedAt;
    }

    public long healthy() {
        return healthy;
    }

    /** A draining site has no capacity to compare with. */
    public boolean hasLostWorkers() {
        return healthy < (nominal > 0 ? nominal : Long.MAX_VALUE);
    }

    /** When this leader last heard of fewer healthy cores. */
    public long healthFellAt() {
        return healthFellAt;
    }

    public boolean reachable() {
        return reachable;
    }

    /** What is out with all borrowers if it is owned, and otherwise what is borrowed. */
    public long onLoan() {
        return onLoan;
    }

    public long usedByOthers() {
        return usedByOthers;
    }

    /** No more can be borrowed while this is so. */
    public boolean ownerSilent() {
        return ownerSilent;
    }

    /** Whether its owner has not said that all use of it is within its capacity. */
    public boolean mayBeDraining() {
        return mayBeDraining;
    }

    /** If it is owned, the part of the others' use that they give up if they are lent no more. */
    public long tentative() {
        return tentative;
    }

    /** The part of the others' use that may be idle, since the cells that hold it do not answer. */
    public long stranded() {
        return stranded;
    }

    /** From when some of it has been stranded without a break, or {@link Timeline#NEVER}. */
    public long strandedSince() {
        return strandedSince;
    }

    /** If it is an owned pool, its part of the site's {@link Overdraft}. That is neither booked nor lent. */
    public long overdraft() {
        return overdraft;
    }

    public long capacity() {
        return Math.max(ownRoom, Math.min(nominal, healthy));
    }

    /** What this cell has reserved or planned. */
    public long need() {
        return reserved + earmarked + lacking;
    }

    public long used() {
        return nothingElse ? 0 : Math.max(0, need() + held + usedByOthers);
    }

    /** What no cell has reserved or planned. */
    long idle() {
        return Math.max(0, capacity() - used() + held);
    }

    /** What the cell may reserve without asking anyone. */
    public long holding() {
        return owned ? capacity() - withheld - overdraft - onLoan : onLoan;
    }

    /** What the cell holds and has not earmarked. It is negative after a loss of capacity. */
    public long spare() {
        return holding() - reserved - earmarked;
    }

    /** Whether a booking can have that much at once. */
    public boolean canEarmark(long amount) {
        return amount <= earmarkable();
    }

    public long earmarkable() {
        return usable() - reserved - earmarked;
    }

    /** The most that the cell could come to hold, if every idle loan came back. */
    public long attainable() {
        long unused = capacity() - usedByOthers;
        return ownerSilent ? Math.min(unused, usable()) : unused;
    }

    /** Never above the capacity, though a plan that looks ahead may count one query's release twice. */
    public long free() {
        return nothingElse && rule == LoanRule.SITE_OR_LINK
                ? ownRoom
                : Math.max(ownRoom, Math.min(capacity(), attainable() - need() - held));
    }

    /** What would be free if nothing were held. */
    public long unreserved() {
        return Math.max(0, attainable() - need());
    }

    /** Whether capacity or health has fallen below what is already earmarked. */
    public boolean overdrawn() {
        return !canEarmark(0) || reserved + earmarked > capacity() || isOverItsHealth();
    }

    public boolean isOverItsHealth() {
        return hasLostWorkers() && used() - lacking > healthy;
    }

    /** Has it reviewed, since something that bears on it has changed. */
    public void touch() {
        quietFrom = Long.MAX_VALUE;
        touchForUse();
    }

    /** Whether only this cell's own use has changed since {@link #keepQuietBetween}, and is in that range. */
    public boolean isQuiet() {
        return lacking == 0 && need() >= quietFrom && need() <= quietTo;
    }

    /** It has no effect on a resource that is up for review. */
    public void keepQuietBetween(long leastNeed, long mostNeed) {
        quietFrom = changed ? Long.MAX_VALUE : leastNeed;
        quietTo = mostNeed;
        unfrozen.set(index);
    }

    public void endQuiet() {
        quietFrom = Long.MAX_VALUE;
        unfrozen.set(index);
    }

    private void touchForUse() {
        if (!changed) {
            changed = true;
            onChange.accept(this);
        }
        unfrozen.set(index);
        if (changedPools != null) {
            changedPools.set(placeAmongPools);
        }
    }

    void markChangesIn(BitSet changes, int place) {
        changedPools = changes;
        placeAmongPools = place;
    }

    public void markBooked(long now) {
        lastBookedAt = now;
        unfrozen.set(index);
    }

    public void addBooked(long moreEarmarked, long moreLacking) {
        earmarked += moreEarmarked;
        lacking += moreLacking;
        touchForUse();
    }

    public void addOwed(long more) {
        owed += more;
        addBooked(0, more);
    }

    public void setHeld(long amount) {
        held = amount;
        touch();
    }

    public void setHealthy(long millicores, long now) {
        if (healthy != millicores) {
            healthFellAt = millicores < healthy ? now : healthFellAt;
            healthy = millicores;
            touch();
        }
    }

    public void setReachable(boolean answers) {
        reachable = answers;
        unfrozen.set(index);
    }

    /** For a resource that the cell owns. */
    public void setLent(long lent, long othersUse, long tentativeUse) {
        if (tentative != tentativeUse) {
            tentative = tentativeUse;
            touch();
        }
        setLoans(lent, Long.MAX_VALUE, othersUse, false);
    }

    /** The ceiling is the most of the loan that may take new work, or {@link Long#MAX_VALUE} for all of it. */
    public void setBorrowed(long borrowed, long ceiling, long othersUse, boolean silent) {
        setLoans(borrowed, ceiling, othersUse, silent);
    }

    public void setStranded(long amount, long now) {
        if (stranded != amount) {
            stranded = amount;
            strandedSince = amount == 0 ? Timeline.NEVER : Math.min(strandedSince, now);
            unfrozen.set(index);
        }
    }

    public void setOverdraft(long amount) {
        if (overdraft != amount) {
            overdraft = amount;
            touch();
        }
    }

    public void setMayBeDraining(boolean doubtful) {
        mayBeDraining = doubtful;
        unfrozen.set(index);
    }

    private void setLoans(long amount, long ceiling, long othersUse, boolean silent) {
        if (onLoan != amount || usableCeiling != ceiling || usedByOthers != othersUse || ownerSilent != silent) {
            onLoan = amount;
            usableCeiling = ceiling;
            usedByOthers = othersUse;
            ownerSilent = silent;
            touch();
        }
    }

    void define(Resource latest) {
        resource = latest;
        nominal = latest.capacity();
        overdraft = 0;
        touch();
    }

    void takeUp(long reservedNow, long withheldNow) {
        if (withheld != withheldNow) {
            withheld = withheldNow;
            touch();
        }
        if (reserved != reservedNow) {
            reserved = reservedNow;
            touchForUse();
        }
    }

    void mayBeLoweredIn(long version) {
        loweredInVersion = Math.max(loweredInVersion, version);
        touch();
    }

    ResourceState copyWithout(long released) {
        ResourceState copy = copy();
        copy.reserved -= released;
        return copy;
    }

    ResourceState copyWithRoom(long amount, boolean only) {
        ResourceState copy = copy();
        copy.ownRoom = Math.min(amount, healthy);
        copy.nothingElse = only;
        return copy;
    }

    ResourceState copyReachable(boolean answers) {
        ResourceState copy = copy();
        copy.reachable = answers;
        return copy;
    }

    ResourceState copyWithSilentOwner() {
        ResourceState copy = copy();
        copy.ownerSilent = true;
        return copy;
    }

    /** A change to a copy would be lost, so it fails. */
    private ResourceState copy() {
        try {
            ResourceState copy = (ResourceState) super.clone();
            copy.changed = false;
            copy.onChange = state -> {
                throw new IllegalStateException("A plan has changed its copy of " + state.resource.name());
            };
            return copy;
        } catch (CloneNotSupportedException impossible) {
            throw new AssertionError(impossible);
        }
    }

    /** The part of the holding that may take new work. */
    private long usable() {
        return Math.min(holding(), usableCeiling);
    }
}
