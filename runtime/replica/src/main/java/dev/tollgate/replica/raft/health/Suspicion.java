package dev.tollgate.replica.raft.health;

import org.jspecify.annotations.Nullable;

/** Turns symptoms into a verdict once they have lasted. A good reading outweighs two bad ones, so hiccups do not add up. */
final class Suspicion {
    private static final long CONFIRM_MS = 2500;

    /** One pause of the process, however long, is little evidence. */
    private static final long MOST_EVIDENCE_MS = 500;

    private @Nullable String verdict;
    private long evidenceMs;

    void weigh(@Nullable String symptom, long sinceLastMs) {
        long elapsedMs = Math.min(MOST_EVIDENCE_MS, sinceLastMs);
        evidenceMs = Math.max(0, Math.min(CONFIRM_MS, evidenceMs + (symptom != null ? elapsedMs : -2 * elapsedMs)));
        if (evidenceMs == 0) {
            verdict = null;
        } else if (evidenceMs == CONFIRM_MS && symptom != null) {
            verdict = symptom;
        }
    }

    @Nullable
    String verdict() {
        return verdict;
    }

    boolean hasEvidence() {
        return evidenceMs > 0;
    }
}
