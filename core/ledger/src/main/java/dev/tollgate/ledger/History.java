package dev.tollgate.ledger;

import dev.tollgate.model.Event;

/** Where the ledger keeps its events for ever. {@link #find} follows from the admit, reject and release events. */
public interface History extends Decisions {
    void append(Event event);
}
