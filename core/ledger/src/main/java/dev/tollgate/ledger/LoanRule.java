package dev.tollgate.ledger;

import dev.tollgate.model.Capability;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Guarantees;
import dev.tollgate.model.Resource;

/**
 * All the ways in which loans of one kind of resource differ from those of another.
 *
 * <pre>
 *                lent ahead   lapses   standing share   after the borrower's fence, it is back
 * SITE_OR_LINK   yes          yes      none             when its leases have run out
 * SHARED_POOL    yes          yes      none             likewise
 * GUARANTEE      no           yes      none             likewise
 * QUOTA          yes          yes      half             likewise
 * BUDGET         yes          later    part of a fifth  when the day or month is over
 * </pre>
 *
 * A site that has pools is lent with them, core for core.
 */
public enum LoanRule {
    SITE_OR_LINK,
    /** The cores of a site that are guaranteed to nobody. */
    SHARED_POOL,
    /** One tenant's guaranteed cores at a site. */
    GUARANTEE,
    QUOTA,
    BUDGET;

    public static LoanRule of(Resource resource) {
        if (resource.kind() != Resource.Kind.QUOTA) {
            return SITE_OR_LINK;
        } else if (resource.isPool()) {
            return Guarantees.isShared(resource.name()) ? SHARED_POOL : GUARANTEE;
        }
        return resource.isBudget() ? BUDGET : QUOTA;
    }

    /** Idle guaranteed cores stay with their owner, or the loss of another cell would take them from their tenant. */
    public boolean isLentAhead() {
        return this != GUARANTEE;
    }

    /** The borrower may have spent all that it has of a budget, so that lapses only once the day or month is over. */
    public boolean lapsesWithTheTerm() {
        return this != BUDGET;
    }

    public boolean isPool() {
        return this == SHARED_POOL || this == GUARANTEE;
    }

    /** How much of its loan a borrower may go on using while the owner is lost. Of a budget it is what is lent ahead. */
    public long standingShare(Resource resource, Estate estate) {
        if (resource.capacity() == Estate.UNLIMITED) {
            return 0;
        }
        return switch (this) {
            case SITE_OR_LINK, SHARED_POOL, GUARANTEE -> 0;
            case QUOTA -> resource.capacity() / 2;
            case BUDGET ->
                estate.has(Capability.BUDGET_PERIODS)
                        ? resource.capacity() / 5 / Math.max(1, estate.cellCount() - 1)
                        : 0;
        };
    }
}
