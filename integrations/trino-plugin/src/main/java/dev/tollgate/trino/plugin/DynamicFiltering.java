package dev.tollgate.trino.plugin;

import io.trino.spi.eventlistener.EventListener;
import io.trino.spi.eventlistener.QueryCompletedEvent;
import io.trino.spi.eventlistener.QueryCreatedEvent;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Dynamic filtering sends one table's join keys to wherever another is stored. An access control is shown no value of a
 * session property, so this learns which queries have it off from the event that Trino delivers before it analyzes each.
 */
final class DynamicFiltering implements EventListener {
    /** Trino may drop events of completion under load. A query that is forgotten counts as filtering. */
    private static final int MAX_QUERIES = 100_000;

    private final Set<String> queriesWithout = new LinkedHashSet<>();

    @Override
    public synchronized void queryCreated(QueryCreatedEvent event) {
        if ("false".equalsIgnoreCase(event.getContext().getSessionProperties().get(Handshake.DYNAMIC_FILTERING))) {
            queriesWithout.add(event.getMetadata().getQueryId());
        }
        if (queriesWithout.size() > MAX_QUERIES) {
            queriesWithout.remove(queriesWithout.iterator().next());
        }
    }

    @Override
    public synchronized void queryCompleted(QueryCompletedEvent event) {
        queriesWithout.remove(event.getMetadata().getQueryId());
    }

    synchronized boolean mayBeOn(String queryId) {
        return !queriesWithout.contains(queryId);
    }
}
