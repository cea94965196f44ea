package dev.tollgate.ledger;

import dev.tollgate.model.Event;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A history on the heap, for simulations and tests on one thread. */
public final class MemoryHistory implements History {
    private final List<Event> events = new ArrayList<>();
    private final Map<String, Decided> decided = new HashMap<>();

    @Override
    public void append(Event event) {
        events.add(event);
        if (event instanceof Event.Admit admit) {
            decided.put(admit.id(), new Decided(admit.query(), admit.decision(), null));
        } else if (event instanceof Event.Reject reject) {
            decided.put(reject.id(), new Decided(reject.query(), reject.decision(), null));
        } else if (event instanceof Event.Release release) {
            decided.computeIfPresent(
                    release.id(), (id, held) -> new Decided(held.query(), held.decision(), release.cause()));
        }
    }

    @Override
    public @Nullable Decided find(String id) {
        return decided.get(id);
    }

    @Override
    public Optional<Instant> admittedAt(String id) {
        return events.stream()
                .filter(event ->
                        event instanceof Event.Admit admit && admit.id().equals(id))
                .map(Event::time)
                .findFirst();
    }

    @Override
    public List<Event> eventsBackFrom(long seq, int limit) {
        return events.stream()
                .filter(event -> event.seq() <= seq)
                .sorted(Comparator.comparingLong(Event::seq).reversed())
                .limit(limit)
                .toList();
    }

    public List<Event> events() {
        return Collections.unmodifiableList(events);
    }
}
