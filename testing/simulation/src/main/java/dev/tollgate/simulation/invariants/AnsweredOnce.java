package dev.tollgate.simulation.invariants;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.replay.world.LeaderProcess;
import java.util.LinkedHashMap;
import java.util.Map;

/** A leader answers each request exactly once, unless it crashes. */
public final class AnsweredOnce implements Invariant {
    private record Asked(LeaderProcess leader, Request request) {}

    private final Map<Asked, Integer> open = new LinkedHashMap<>();

    @Override
    public void requested(LeaderProcess leader, Request request) {
        open.merge(new Asked(leader, request), 1, Integer::sum);
    }

    @Override
    public void answered(LeaderProcess leader, Request request, Answer answer, long askedAt) {
        open.compute(new Asked(leader, request), (asked, count) -> {
            if (count == null) {
                throw new Violation(this, request + " was answered again, with " + answer);
            }
            return count == 1 ? null : count - 1;
        });
    }

    @Override
    public void checkAtRest() {
        for (Asked asked : open.keySet()) {
            if (!asked.leader.hasCrashed()) {
                throw new Violation(this, asked.request + " was never answered");
            }
        }
    }
}
