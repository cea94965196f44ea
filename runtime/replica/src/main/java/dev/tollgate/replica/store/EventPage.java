package dev.tollgate.replica.store;

import dev.tollgate.model.Event;
import dev.tollgate.model.Footprint;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Takes events until it has so many, or until they take too much of the heap. */
final class EventPage implements Predicate<Event> {
    private static final long FULL_BYTES = 2 << 20;

    final List<Event> events = new ArrayList<>();
    private final int limit;
    private long bytes;

    EventPage(int limit) {
        this.limit = limit;
    }

    /** Returns whether it wants more. */
    @Override
    public boolean test(Event event) {
        events.add(event);
        bytes += Footprint.of(event);
        return events.size() < limit && bytes < FULL_BYTES;
    }
}
