package dev.tollgate.ledger;

import dev.tollgate.model.Chronology;
import dev.tollgate.model.Event;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Where the ledger keeps its events for ever. {@link #find} follows from the admit, reject and release events. */
public interface History extends Decisions {
    void append(Event event);

    /** That batch is about to be applied, so the IDs that it decides may be looked up together. */
    default void lookAhead(Batch batch) {}

    /** True only if looking ahead found no decision for the ID, and none has been appended since. Only the ledger may ask. */
    default boolean isSurelyNew(String id) {
        return false;
    }

    /** Null if live leases should keep their queries and decisions as objects. */
    default @Nullable DecisionCodec codec() {
        return null;
    }

    /** A leader's statement has changed what is known of the time. It comes before the later events of its batch. */
    default void redated(Chronology before, Chronology after) {}

    /**
     * Events of earlier batches, from that one back towards the first. It may give fewer than it has. Only a ledger from before
     * feature level 4 needs them, so another's history may give none.
     */
    default List<Event> eventsBackFrom(long seq, int limit) {
        return List.of();
    }

    /** When a query of an earlier batch was admitted. Only leases of release 0.2.0 need it, so a history that has none may not know. */
    default Optional<Instant> admittedAt(String id) {
        return Optional.empty();
    }
}
