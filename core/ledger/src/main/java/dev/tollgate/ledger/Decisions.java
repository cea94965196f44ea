package dev.tollgate.ledger;

import org.jspecify.annotations.Nullable;

/** Every ID that the cell has decided. It sees all that has been applied, and may be asked from any thread. */
@FunctionalInterface
public interface Decisions {
    /** Null also for a settled ID that only the archive has. */
    @Nullable
    Decided find(String id);

    /** Null if the ID has no decision. It costs the same whatever the query's size, and does not tell a held lease from a rejection. */
    default Outcome.@Nullable Settled peek(String id) {
        Decided decided = find(id);
        return decided == null ? null : new Outcome.Settled(decided.ending());
    }

    /**
     * For an ID that {@link #find} lacks: whether only {@link #recall} can tell that it is new. It never waits for the
     * archive. An ID that is being archived is here before it leaves {@link #find}, so ask in that order.
     */
    default boolean mayBeArchived(String id) {
        return false;
    }

    /**
     * Like {@link #find}, but it also reads the archive, and so may take seconds.
     *
     * @throws ArchiveException if the ID may be in the archive, which cannot be read
     */
    default @Nullable Decided recall(String id) {
        return find(id);
    }

    /** Null unless the ID's lease is held. It too costs the same whatever the query's size. */
    default @Nullable String tenantOfHeld(String id) {
        Decided decided = find(id);
        return decided == null || decided.settled() || decided.query() == null
                ? null
                : decided.query().tenant();
    }
}
