package dev.tollgate.admission.waiting;

import dev.tollgate.admission.attempts.Attempt;
import dev.tollgate.admission.state.ResourceStates;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Reasons;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The end of a query on spare alone releases no reservation, so {@link Lines} never hears of it. Preemptible queries therefore
 * also stand in these lines, whose first few are planned again when the demand for spare falls.
 */
final class SpareLines {
    private static final class Line {
        final RankedQueue queue;
        long demand;

        Line(RankedQueue queue) {
            this.queue = queue;
        }
    }

    private final ResourceStates states;
    private final TenantTurns turns;
    /** By the resource's name. */
    private final Map<String, Line> lines = new LinkedHashMap<>();

    SpareLines(ResourceStates states, TenantTurns turns) {
        this.states = states;
        this.turns = turns;
    }

    void add(Attempt attempt) {
        for (Decision.Blocker blocker : blockersOf(attempt)) {
            Line line = lineOf(blocker);
            line.demand = Math.max(line.demand, demandFor(blocker.resource()));
            line.queue.add(attempt);
        }
    }

    void remove(Attempt attempt) {
        blockersOf(attempt).forEach(blocker -> lineOf(blocker).queue.remove(attempt));
    }

    /** There may be spare for the next few too. */
    void booked(Attempt attempt) {
        blockersOf(attempt).forEach(blocker -> lineOf(blocker).demand = Long.MAX_VALUE);
    }

    void sweep(Consumer<Attempt> planAgain) {
        lines.forEach((resource, line) -> {
            long before = line.demand;
            line.demand = demandFor(resource);
            for (int woken = 0; line.demand < before && woken < WaitingRules.VAIN_PLANS_PER_RELEASE; woken++) {
                Attempt first = line.queue.first();
                if (first != null) {
                    line.queue.remove(first);
                    planAgain.accept(first);
                }
            }
        });
    }

    private long demandFor(String resource) {
        int index = states.named(resource).index;
        return states.spareDemand().ahead(index, Double.MAX_VALUE)
                + states.spareDemand().rigid(index);
    }

    private Line lineOf(Decision.Blocker blocker) {
        return lines.computeIfAbsent(blocker.resource(), absent -> new Line(new RankedQueue(turns)));
    }

    private static List<Decision.Blocker> blockersOf(Attempt attempt) {
        Decision.Rejection refusal = attempt.lastSetback;
        return attempt.preemptible && refusal != null && refusal.reason().equals(Reasons.NO_CAPACITY)
                ? refusal.blockedBy()
                : List.of();
    }
}
