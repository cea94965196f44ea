package dev.tollgate.ledger;

import org.jspecify.annotations.Nullable;

/** Every ID that the cell has decided. It sees all that has been applied, and may be asked from any thread. */
@FunctionalInterface
public interface Decisions {
    @Nullable
    Decided find(String id);
}
