package dev.tollgate.ledger;

import dev.tollgate.model.Event;
import java.time.Instant;

/** Numbers and dates events on their way into the history. */
final class EventWriter {
    /** Makes the event that gets the given place in the history. */
    @FunctionalInterface
    interface Draft {
        Event at(long seq, Instant time);
    }

    private final History history;
    private Tally tally;
    private Instant time = Instant.EPOCH;

    EventWriter(History history, Tally tally) {
        this.history = history;
        this.tally = tally;
    }

    void setTime(long timeMs) {
        time = Instant.ofEpochMilli(timeMs);
    }

    /** That of the batch that is being applied. */
    long timeMs() {
        return time.toEpochMilli();
    }

    void write(Draft draft) {
        Event event = draft.at(tally.events() + 1, time);
        history.append(event);
        tally = tally.plus(event);
    }

    Tally tally() {
        return tally;
    }
}
