package dev.tollgate.server.http;

import dev.tollgate.admission.Answer;
import dev.tollgate.model.Query;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * When the submits that this node has told to ask again were first made, so that a new leader can be told even if the
 * caller does not say. Times are milliseconds on this node's clock. Any thread may call it.
 */
final class WaitingSince {
    /** A caller that has not asked again for this long has given up, and its next submit is a new start. */
    static final long KEPT_MS = 60_000;

    private static final long SWEEP_EVERY_MS = 1000;

    /** A refused ID is free for another query, which has not waited. */
    private record Wait(int queryHash, long sinceMs, long keptUntilMs) {}

    private final Map<String, Wait> byId = new ConcurrentHashMap<>();
    private volatile long sweepDueMs = Long.MIN_VALUE;

    /** It is {@code nowMs} if the query is not known. */
    long firstAskedAtMs(Query query, long nowMs) {
        Wait wait = byId.get(query.id());
        return wait != null && nowMs < wait.keptUntilMs && wait.queryHash == query.hashCode() ? wait.sinceMs : nowMs;
    }

    void answered(Query query, long sinceMs, Answer answer, long nowMs) {
        if (answer instanceof Answer.Pending pending) {
            // The leader may have had it through another node before.
            keep(query, Math.min(sinceMs, nowMs - pending.waitedMs()), nowMs);
        } else if (answer instanceof Answer.Unavailable || answer instanceof Answer.Overloaded) {
            keep(query, sinceMs, nowMs);
        } else {
            byId.remove(query.id());
        }
    }

    private void keep(Query query, long sinceMs, long nowMs) {
        if (nowMs >= sweepDueMs) {
            sweepDueMs = nowMs + SWEEP_EVERY_MS;
            byId.values().removeIf(wait -> wait.keptUntilMs <= nowMs);
        }
        if (byId.size() < Limits.OPEN_OPS || byId.containsKey(query.id())) {
            byId.put(query.id(), new Wait(query.hashCode(), sinceMs, nowMs + KEPT_MS));
        }
    }
}
