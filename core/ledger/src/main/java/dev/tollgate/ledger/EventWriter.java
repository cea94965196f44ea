package dev.tollgate.ledger;

import dev.tollgate.model.Capability;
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
    private long digest;
    private Instant time = Instant.EPOCH;

    EventWriter(History history, Snapshot.LogSection stored) {
        this.history = history;
        tally = stored.tally();
        digest = stored.eventsDigest();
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
        if (digest != 0
                || (event instanceof Event.Amend amend
                        && Capability.DIGESTED_HISTORY.isIn(amend.charter().featureLevel()))) {
            digest = Digests.of(digest, timeMs(), Digests.ofEvent(event)) | 1;
        }
    }

    long digest() {
        return digest;
    }

    Tally tally() {
        return tally;
    }
}
