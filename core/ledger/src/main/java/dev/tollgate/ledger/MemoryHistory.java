package dev.tollgate.ledger;

import dev.tollgate.model.Event;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A history on the heap, for simulations and tests on one thread. */
public final class MemoryHistory implements History {
    private final List<Event> events = new ArrayList<>();
    private final Map<String, Decided> decided = new HashMap<>();

    @Override
    public void append(Event event) {
        events.add(event);
        Decided made = Decided.by(event);
        if (made != null) {
            decided.put(made.decision().id(), made);
        } else if (event instanceof Event.Release release) {
            decided.computeIfPresent(release.id(), (id, held) -> held.endedBy(release.cause()));
        }
    }

    @Override
    public @Nullable Decided find(String id) {
        return decided.get(id);
    }

    public List<Event> events() {
        return Collections.unmodifiableList(events);
    }
}
