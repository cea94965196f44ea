package dev.tollgate.admission.scheduling;

import dev.tollgate.admission.attempts.Attempt;
import dev.tollgate.admission.attempts.Urgency;
import dev.tollgate.admission.state.GuardedPricing;
import dev.tollgate.admission.state.LeaderContext;
import dev.tollgate.admission.state.Room;
import dev.tollgate.admission.state.Timeline;
import dev.tollgate.model.Decision;
import dev.tollgate.placement.Planner;
import dev.tollgate.placement.Verdict;
import java.util.List;
import java.util.function.Function;

/** Finds what a query can have now: its floor, or else spare capacity, within its tenant's limits and in place of what it replaces. */
final class AttemptPlanner {
    private final Timeline time;
    private final GuardedPricing pricing;
    private final Takeovers takeovers;
    private final SparePlanner spare;

    AttemptPlanner(LeaderContext context, Takeovers takeovers) {
        this.takeovers = takeovers;
        time = context.time();
        pricing = context.pricing();
        spare = new SparePlanner(context);
    }

    /** A query without a deadline has a floor of 1. */
    Plan atFloor(Attempt attempt, Room room) {
        if (attempt.urgency != null && attempt.urgency.isTooLateForAFloor(time.now())) {
            return Plan.refusing(Refusals.noSpare(attempt.query, List.of()));
        }
        double floor = attempt.floorAt(time.now());
        return planBy(attempt, room, unused -> (query, value, usable) -> pricing.plan(query, floor, value, usable));
    }

    /** A query with a deadline falls back on spare capacity if it was refused its floor. */
    Plan withSpare(Plan atFloor, Attempt attempt, Room room) {
        Urgency urgency = attempt.urgency;
        return urgency == null
                ? atFloor
                : spare.withDeadline(orOnSpare(atFloor, attempt, urgency, room), attempt, urgency);
    }

    /** While it can have neither, the query waits for what stood in the way of its floor, as long as one may come. */
    private Plan orOnSpare(Plan atFloor, Attempt attempt, Urgency urgency, Room room) {
        if (!(atFloor.verdict() instanceof Verdict.Refuse refuse)) {
            return atFloor;
        }
        countAsRefused(attempt, refuse.rejection());
        Plan onSpare =
                planBy(attempt, room, freed -> (query, value, usable) -> spare.plan(query, attempt, urgency, freed));
        boolean floorMayCome = refuse.rejection().retryable() && !urgency.isTooLateForAFloor(time.now());
        return onSpare.verdict() instanceof Verdict.Refuse && floorMayCome ? atFloor : onSpare;
    }

    private Plan planBy(Attempt attempt, Room room, Function<Room, Planner> planner) {
        return takeovers.plan(
                attempt,
                room,
                freed -> new TenantPlanner(freed).plan(attempt.query, attempt.value, planner.apply(freed)));
    }

    /** The prices hear once of each query that is refused, or is refused a floor. */
    void countAsRefused(Attempt attempt, Decision.Rejection refusal) {
        if (!attempt.isQuote && !attempt.countedAsRefused) {
            attempt.countedAsRefused = true;
            pricing.refused(attempt.query, attempt.value, refusal, time.nowS());
        }
    }
}
