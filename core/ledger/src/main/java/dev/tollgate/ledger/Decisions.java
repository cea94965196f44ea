package dev.tollgate.ledger;

import org.jspecify.annotations.Nullable;

/** Every ID that the cell has decided. It sees all that has been applied, and may be asked from any thread. */
@FunctionalInterface
public interface Decisions {
    @Nullable
    Decided find(String id);

    /** Null if the ID has no decision. It costs the same whatever the query's size, and does not tell a held lease from a rejection. */
    default Outcome.@Nullable Settled peek(String id) {
        Decided decided = find(id);
        return decided == null ? null : new Outcome.Settled(decided.ending());
    }

    /** Null unless the ID's lease is held. It too costs the same whatever the query's size. */
    default @Nullable String tenantOfHeld(String id) {
        Decided decided = find(id);
        return decided == null || decided.settled() || decided.query() == null
                ? null
                : decided.query().tenant();
    }
}
