package dev.tollgate.placement;

import dev.tollgate.model.Decision;

/** What the planner advises for one query. */
public sealed interface Verdict {
    /** The placement fits the room and costs no more than the threshold. */
    record Place(Decision.Admission admission) implements Verdict {}

    /** If it is retryable, {@code blockedBy} names resources of which a change could help. */
    record Refuse(Decision.Rejection rejection) implements Verdict {}
}
