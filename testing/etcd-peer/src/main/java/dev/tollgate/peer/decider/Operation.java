package dev.tollgate.peer.decider;

import org.jspecify.annotations.Nullable;

/** One request's part of a transaction. If that fails, the operation is staged again in a later one. */
@FunctionalInterface
interface Operation {
    /** Returns what to do once the transaction is durable, or null to withdraw. */
    @Nullable
    Runnable stage(Transaction transaction);
}
