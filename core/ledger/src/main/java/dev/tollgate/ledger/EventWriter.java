package dev.tollgate.ledger;

import dev.tollgate.model.Capability;
import dev.tollgate.model.Event;
import java.time.Instant;
import java.util.List;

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
    private long undigested;
    private Instant time = Instant.EPOCH;

    EventWriter(History history, Snapshot.LogSection stored) {
        this.history = history;
        tally = stored.tally();
        digest = stored.eventsDigest();
        undigested = stored.progress().undigestedEvents();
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
            undigested = digest == 0 ? event.seq() - 1 : undigested;
            digest = Digests.of(digest, timeMs(), Digests.ofEvent(event)) | 1;
        }
    }

    /** The latest come first, since their IDs are the likeliest to be asked about. */
    void digestOld(int count) {
        long rest = Math.max(0, undigested - count);
        for (long after = rest; after < undigested; ) {
            List<Event> page = history.events(after, (int) (undigested - after));
            if (page.isEmpty()) {
                break;
            }
            for (Event event : page) {
                digest = Digests.of(digest, event.seq(), Digests.ofEvent(event)) | 1;
            }
            after += page.size();
        }
        undigested = rest;
    }

    long undigested() {
        return undigested;
    }

    long digest() {
        return digest;
    }

    Tally tally() {
        return tally;
    }
}
