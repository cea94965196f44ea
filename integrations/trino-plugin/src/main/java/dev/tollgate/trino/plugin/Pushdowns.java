package dev.tollgate.trino.plugin;

import io.trino.spi.eventlistener.EventListener;
import io.trino.spi.eventlistener.QueryCompletedEvent;
import io.trino.spi.eventlistener.QueryCreatedEvent;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * {@link Handshake#PUSHDOWNS} send one table's values to wherever another is stored. An access control is shown no value of a
 * session property, so this learns which queries have them off from the event that Trino delivers before it analyzes each.
 */
final class Pushdowns implements EventListener {
    /** Trino may drop events of completion under load. A query that is forgotten counts as having them on. */
    private static final int MAX_QUERIES = 100_000;

    private final Set<String> queriesWithout = new LinkedHashSet<>();

    @Override
    public synchronized void queryCreated(QueryCreatedEvent event) {
        Map<String, String> session = event.getContext().getSessionProperties();
        if (Handshake.PUSHDOWNS.stream().map(session::get).allMatch("false"::equalsIgnoreCase)) {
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
