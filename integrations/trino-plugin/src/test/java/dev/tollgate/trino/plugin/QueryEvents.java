package dev.tollgate.trino.plugin;

import io.trino.spi.eventlistener.QueryContext;
import io.trino.spi.eventlistener.QueryCreatedEvent;
import io.trino.spi.eventlistener.QueryMetadata;
import io.trino.spi.session.ResourceEstimates;
import java.net.URI;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Trino's events, with only what the plugin reads of them. */
final class QueryEvents {
    private QueryEvents() {}

    static QueryCreatedEvent created(String queryId, Map<String, String> session) {
        Optional<String> none = Optional.empty();
        ResourceEstimates estimates = new ResourceEstimates(Optional.empty(), Optional.empty(), Optional.empty());
        return new QueryCreatedEvent(
                Instant.EPOCH,
                new QueryContext(
                        "",
                        "",
                        none,
                        Set.of(),
                        Set.of(),
                        none,
                        none,
                        none,
                        none,
                        Set.of(),
                        Set.of(),
                        none,
                        "",
                        none,
                        none,
                        Optional.empty(),
                        session,
                        estimates,
                        "",
                        "",
                        "",
                        Optional.empty(),
                        ""),
                new QueryMetadata(
                        queryId, none, "", none, none, "", List.of(), List.of(), URI.create(""), none, none, none));
    }
}
