package dev.tollgate.replica.raft.membership;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** How long each other replica has been dead, as this one sees it. Followers count too, so a new leader need not start over. */
final class Silences {
    /** A longer gap between two looks means that this process was held up, and heard nobody for that reason. */
    private static final long LONGEST_STEP_MS = 2000;

    private final Map<String, Long> silentMs = new HashMap<>();
    private long lookedAtMs;

    Silences(long nowMs) {
        lookedAtMs = nowMs;
    }

    /** Time without a leader does not count, since this replica may then be the one that is cut off. */
    void look(List<String> others, Predicate<String> answers, boolean hasLeader, long nowMs) {
        long stepMs = hasLeader ? Math.min(LONGEST_STEP_MS, nowMs - lookedAtMs) : 0;
        lookedAtMs = nowMs;
        for (String other : others) {
            if (answers.test(other)) {
                silentMs.remove(other);
            } else {
                silentMs.merge(other, 0L, (sum, first) -> sum + stepMs);
            }
        }
    }

    Duration of(String other) {
        return Duration.ofMillis(silentMs.getOrDefault(other, 0L));
    }
}
