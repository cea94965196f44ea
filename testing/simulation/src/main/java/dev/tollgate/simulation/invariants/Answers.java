package dev.tollgate.simulation.invariants;

import dev.tollgate.admission.Answer;
import dev.tollgate.model.QueryRecord;
import org.jspecify.annotations.Nullable;

final class Answers {
    private Answers() {}

    /** Null if the answer carries no record. */
    static @Nullable QueryRecord recordOf(Answer answer) {
        if (answer instanceof Answer.Recorded recorded) {
            return recorded.record();
        }
        return answer instanceof Answer.Conflict conflict ? conflict.record() : null;
    }
}
