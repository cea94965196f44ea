package dev.tollgate.ledger;

import dev.tollgate.model.Capability;
import dev.tollgate.model.Event;
import dev.tollgate.model.Footprint;
import java.time.Instant;
import java.util.List;

/** Numbers and dates events on their way into the history. */
final class EventWriter {
    /** Makes the event that gets the given place in the history. */
    @FunctionalInterface
    interface Draft {
        Event at(long seq, Instant time);
    }

    /**
     * Decisions wait while old events are read, so large ones end a step early. It goes by their content, and not by the
     * history's pages, so that replicas with equal events end at the same one.
     */
    private static final long FULL_STEP_BYTES = 1 << 20;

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
        long bytes = 0;
        while (undigested > rest) {
            List<Event> page = history.eventsBackFrom(undigested, (int) (undigested - rest));
            if (page.isEmpty()) {
                undigested = rest;
            }
            for (Event event : page) {
                digest = Digests.of(digest, event.seq(), Digests.ofEvent(event)) | 1;
                undigested--;
                bytes += Footprint.of(event);
                if (bytes >= FULL_STEP_BYTES) {
                    return;
                }
            }
        }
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
