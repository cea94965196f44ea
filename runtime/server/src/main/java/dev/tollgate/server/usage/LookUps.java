package dev.tollgate.server.usage;

import dev.tollgate.ledger.usage.Holding;
import dev.tollgate.ledger.usage.Meter;
import dev.tollgate.model.Event;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds admissions in the history. A meter that starts in the middle needs that of every query which was running there, and in
 * the archive each can take a request to the store. So once the look-ups in one stretch of events have cost as much as
 * reading all of it, it is read, and its admissions are remembered.
 */
final class LookUps {
    private static final int STRETCHES_PER_BLOCK = 6;
    private static final int MOST_STRETCHES = 8192;

    private final DatedHistory history;
    private final Holding.Cache recent;
    private final int stretchEvents;
    private final long stretchNanos;
    private final Map<Long, Long> spentNanos = new HashMap<>();

    LookUps(DatedHistory history, Holding.Cache recent, Sizes sizes) {
        this.history = history;
        this.recent = recent;
        stretchEvents = Math.max(1, sizes.blockEvents() / STRETCHES_PER_BLOCK);
        stretchNanos = sizes.stretchCost().toNanos();
    }

    Event.@Nullable Admit admission(String id) {
        long startNanos = System.nanoTime();
        Event.Admit admit = history.admission(id);
        if (admit != null) {
            if (spentNanos.size() == MOST_STRETCHES) {
                spentNanos.clear();
            }
            long stretch = (admit.seq() - 1) / stretchEvents;
            if (spentNanos.merge(stretch, System.nanoTime() - startNanos, Long::sum) >= stretchNanos) {
                spentNanos.remove(stretch);
                remember(stretch * stretchEvents, (stretch + 1) * stretchEvents);
            }
        }
        return admit;
    }

    private void remember(long afterSeq, long lastSeq) {
        for (long after = afterSeq; after < lastSeq; ) {
            List<Event> page = history.read(after, (int) (lastSeq - after));
            for (Event event : page) {
                if (event instanceof Event.Admit admit) {
                    recent.put(admit.id(), Meter.holdingOf(admit));
                }
            }
            after = page.isEmpty() ? lastSeq : after + page.size();
        }
    }
}
