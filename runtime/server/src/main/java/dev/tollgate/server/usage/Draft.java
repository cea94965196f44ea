package dev.tollgate.server.usage;

import dev.tollgate.ledger.usage.Meter;
import dev.tollgate.ledger.usage.Posting;
import dev.tollgate.ledger.usage.Usage;
import dev.tollgate.model.Event;
import java.util.List;
import java.util.function.BooleanSupplier;

/** A block that is being made from the history. It can go on after any stop, and after a read that has failed. */
record Draft(Blocks.Block before, Meter meter, OpenBlock postings, DatedHistory history, int pageEvents) {
    /** A page can take long, if its releases need look-ups in the archive. */
    private static final int EVENTS_PER_CHECK = 50;

    enum Stop {
        TIME_IS_REACHED,
        BLOCK_IS_FULL,
        NO_MORE_EVENTS,
        TIME_IS_UP
    }

    long lastSeq() {
        return meter.mark().seq();
    }

    /** Takes the events before that time, and says why it stopped. */
    Stop fill(long timeMs, BooleanSupplier isFull, BooleanSupplier timeIsUp) {
        while (!isFull.getAsBoolean()) {
            List<Event> page = history.read(lastSeq(), pageEvents);
            if (page.isEmpty()) {
                return Stop.NO_MORE_EVENTS;
            }
            int taken = 0;
            for (Event event : page) {
                if (event.concernsAQuery() && event.time().toEpochMilli() >= timeMs) {
                    return Stop.TIME_IS_REACHED;
                }
                Posting posting = meter.add(event);
                if (posting != null) {
                    postings.add(posting);
                }
                if (isFull.getAsBoolean()) {
                    return Stop.BLOCK_IS_FULL;
                }
                if (++taken % EVENTS_PER_CHECK == 0 && timeIsUp.getAsBoolean()) {
                    return Stop.TIME_IS_UP;
                }
            }
            if (timeIsUp.getAsBoolean()) {
                return Stop.TIME_IS_UP;
            }
        }
        return Stop.BLOCK_IS_FULL;
    }

    /** A meter may have made earlier blocks too. */
    List<Usage.Parents> newParents() {
        return meter.newParents().stream()
                .filter(parents -> parents.seq() > before.end().seq())
                .toList();
    }

    /** Later events do not change it. */
    Edge edge(long timeMs, long heldUntilMs) {
        return new Edge(
                timeMs,
                heldUntilMs,
                before,
                postings.chunks(),
                postings.sites.copy(),
                postings.links.copy(),
                newParents());
    }
}
