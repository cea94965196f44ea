package dev.tollgate.simulation.invariants;

import dev.tollgate.formats.Binary;
import dev.tollgate.ledger.Applied;
import dev.tollgate.ledger.Batch;
import dev.tollgate.ledger.Ledger;
import dev.tollgate.ledger.MemoryHistory;
import dev.tollgate.ledger.Snapshot;
import dev.tollgate.model.Event;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Two more replicas of a running ledger. One has decoded the whole log. The other is restored again and again from a stored
 * snapshot and stored events. Both must give what the running one gives. Their private fields are compared too, which
 * finds a difference long before it changes an answer.
 */
public final class TwinLedgers {
    private record Twin(String kind, Ledger ledger, MemoryHistory history) {}

    private final int restoreEvery;
    private final UnaryOperator<Snapshot> restoring;
    private final List<Event> freshEvents = new ArrayList<>();
    private final List<Event> storedEvents = new ArrayList<>();
    private final Twin follower;
    private Twin restored;
    private int busyBatches;

    /**
     * @param restoreEvery counted in batches that change a lease or write an event
     * @param restoring where a bug can be planted
     */
    public TwinLedgers(Snapshot founding, int restoreEvery, UnaryOperator<Snapshot> restoring) {
        this.restoreEvery = restoreEvery;
        this.restoring = restoring;
        follower = twin("a follower", founding);
        restored = twin("a restored replica", founding);
    }

    /** Takes each event of the running ledger. */
    public void recorded(Event event) {
        freshEvents.add(event);
        storedEvents.add(readBack(event, Event.class));
    }

    /** Takes each batch that the running ledger has applied. Says how a twin differs from it, or returns null. */
    public @Nullable String follow(Batch batch, Applied applied, Ledger running) {
        Batch decoded = readBack(batch, Batch.class);
        boolean due = !(freshEvents.isEmpty() && applied.held().isEmpty()) && ++busyBatches % restoreEvery == 0;
        List<String> found = new ArrayList<>();
        for (Twin twin : List.of(follower, restored)) {
            List<Event> events = twin.history.events();
            int before = events.size();
            compare(twin, "result", applied, twin.ledger.apply(decoded), found);
            compare(twin, "events", freshEvents, events.subList(before, events.size()), found);
            compare(twin, "digest", running.digest(), twin.ledger.digest(), found);
            if (due) {
                compare(twin, "ledger", running, twin.ledger, found);
            }
        }
        freshEvents.clear();
        if (due) {
            restored = twin(restored.kind, restoring.apply(readBack(running.snapshot(), Snapshot.class)));
            compare(restored, "ledger", running, restored.ledger, found);
            compare(restored, "digest", running.digest(), restored.ledger.digest(), found);
        }
        return found.isEmpty() ? null : found.get(0);
    }

    private static void compare(Twin twin, String what, Object expected, @Nullable Object its, List<String> found) {
        String difference = Differences.between(expected, its);
        if (difference != null) {
            found.add("at " + twin.kind + ", " + what + difference);
        }
    }

    private Twin twin(String kind, Snapshot snapshot) {
        MemoryHistory history = new MemoryHistory();
        storedEvents.forEach(history::append);
        return new Twin(kind, new Ledger(snapshot, history), history);
    }

    private static <T> T readBack(T value, Class<T> type) {
        return Binary.decode(Binary.encode(value), type);
    }
}
