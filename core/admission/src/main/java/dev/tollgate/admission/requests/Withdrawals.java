package dev.tollgate.admission.requests;

import dev.tollgate.admission.attempts.Attempt;
import dev.tollgate.admission.attempts.Attendance;
import dev.tollgate.admission.state.LeaderContext;
import dev.tollgate.admission.state.Timeline;
import dev.tollgate.model.Holder;
import dev.tollgate.model.Query;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Cancelling an undecided ID rejects it for everyone. So a holder that cancels under its own name may do that only if no other
 * asks for the ID. Until that is known, it only takes its own submit back.
 */
final class Withdrawals {
    private static final int MAX_KEPT = 100_000;

    private final Timeline time;

    /** Until then, callers that waited at an earlier leader may have yet to ask again. */
    private final long knowsCallersAt;

    /** By hash, since names may be long. Two that collide only delay a submit. */
    private final Set<Integer> withdrawn = new HashSet<>();

    Withdrawals(LeaderContext context) {
        time = context.time();
        boolean isFirstLeader = context.states().ledger().progress().lineage().earlier().stream()
                .allMatch(ended -> ended.epoch() < 0);
        knowsCallersAt = time.now() + (isFirstLeader ? 0 : Attendance.AFTER_AN_ANSWER);
    }

    /** {@code own} is the caller's own attempt at the ID, if it has one. */
    boolean anotherMayAsk(@Nullable Attempt own) {
        return time.now() < knowsCallersAt
                || (own != null
                        && (time.now() < own.rivalLeftAt + Attendance.AFTER_AN_ANSWER
                                || own.callers.stream().anyMatch(own::isRival)));
    }

    void add(String id, String holder) {
        int key = Objects.hash(id, holder);
        if (withdrawn.size() < MAX_KEPT && withdrawn.add(key)) {
            time.at(time.now() + Attendance.AFTER_AN_ANSWER, () -> withdrawn.remove(key));
        }
    }

    /** Whether it is a late copy of a submit that was taken back. */
    boolean cover(Query query) {
        return !withdrawn.isEmpty() && withdrawn.contains(Objects.hash(query.id(), Holder.of(query)));
    }
}
