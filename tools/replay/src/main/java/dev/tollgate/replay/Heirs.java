package dev.tollgate.replay;

import dev.tollgate.model.Query;
import dev.tollgate.model.TraceLine;
import java.util.HashMap;
import java.util.Map;

/**
 * The running queries that have replaced another. Several lines of a trace replace one ID if a cluster refused all but the
 * last. A replay may admit an earlier one, and the next then replaces that.
 */
final class Heirs {
    private final Map<String, String> heirOf = new HashMap<>();
    private final Map<String, String> namedBy = new HashMap<>();

    /** The ID that the holder of that one has now. */
    String latest(String id) {
        return heirOf.getOrDefault(id, id);
    }

    /** The line as its holder would send it now. */
    TraceLine asSent(TraceLine line) {
        String heir = heirOf.get(line.query().replaces());
        return heir == null ? line : line.withQuery(line.query().withReplaces(heir));
    }

    /** Takes the query as the trace has it. */
    void admitted(Query query) {
        if (query.replaces() != null) {
            heirOf.put(query.replaces(), query.id());
            namedBy.put(query.id(), query.replaces());
        }
    }

    void released(String id) {
        heirOf.remove(namedBy.remove(id), id);
    }
}
