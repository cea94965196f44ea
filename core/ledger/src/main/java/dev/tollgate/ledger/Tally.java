package dev.tollgate.ledger;

import dev.tollgate.model.Event;

/** How many events a cell has had: all of them, which is also the latest one's seq, and its decisions. */
public record Tally(long events, long admitted, long rejected) {
    static final Tally NONE = new Tally(0, 0, 0);

    Tally plus(Event event) {
        return new Tally(
                events + 1,
                admitted + (event instanceof Event.Admit ? 1 : 0),
                rejected + (event instanceof Event.Reject ? 1 : 0));
    }
}
