package dev.tollgate.admission.status;

import dev.tollgate.model.Decision;
import dev.tollgate.model.Query;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A query in a leader's waiting room.
 *
 * @param arrivedAt in microseconds on the leader's clock, and never the same for two
 * @param held the room that is held for it, by resource name, in millicores or kbit/s
 */
public record WaitingQuery(
        Query query,
        long arrivedAt,
        double waitedS,
        Decision.@Nullable Rejection lastRefusal,
        Map<String, Long> held) {}
