package dev.tollgate.admission.scheduling;

import dev.tollgate.admission.attempts.Attempt;
import dev.tollgate.admission.attempts.Urgency;
import dev.tollgate.admission.state.GuardedPricing;
import dev.tollgate.admission.state.LeaderContext;
import dev.tollgate.admission.state.Room;
import dev.tollgate.admission.state.Timeline;
import dev.tollgate.ledger.Claims;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Placement;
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

    /** A query that has no deadline, or cannot slow, has a floor of 1. */
    Plan atFloor(Attempt attempt, Room room) {
        if (attempt.canHaveNoFloor(time.now())) {
            return Plan.refusing(Refusals.noSpare(attempt.query, List.of()));
        }
        double floor = attempt.floorAt(time.now());
        return planBy(attempt, room, unused -> (query, value, usable) -> pricing.plan(query, floor, value, usable));
    }

    /** A query with a deadline falls back on spare capacity if it was refused its floor. A preemptible one has nothing else. */
    Plan withSpare(Plan atFloor, Attempt attempt, Room room) {
        if (attempt.preemptible) {
            return spare.withTerms(draftedOrOnSpare(atFloor, attempt, room), attempt);
        }
        Plan reserving = aroundRigidWork(atFloor, attempt, room);
        Urgency urgency = attempt.urgency;
        return urgency == null ? reserving : spare.withTerms(orOnSpare(reserving, attempt, urgency, room), attempt);
    }

    /** Prices ignore preemptible work, so that it never keeps a reservation out. But none is stopped if the same bill can avoid that. */
    private Plan aroundRigidWork(Plan plan, Attempt attempt, Room room) {
        if (!(plan.verdict() instanceof Verdict.Place place)
                || attempt.replaces
                || !BesideRigidWork.isDisplacedBy(plan.claims(), room)) {
            return plan;
        }
        Placement first = place.admission().placement();
        Plan around = planBy(
                attempt,
                room,
                freed -> (query, value, usable) -> pricing.plan(
                        SparePlanner.withBillOf(query, first, 0),
                        first.floor(),
                        value,
                        new BesideRigidWork(freed, usable)));
        return around.verdict() instanceof Verdict.Place ? around : plan;
    }

    private Plan draftedOrOnSpare(Plan atFloor, Attempt attempt, Room room) {
        Plan drafted = atFloor.onSpare();
        return drafted != null ? drafted : onSpare(attempt, room);
    }

    /** A replacement that no longer fits where its query runs, as at a draining site, may still shrink there. */
    private Plan onSpare(Attempt attempt, Room room) {
        Plan anywhere =
                planBy(attempt, room, freed -> (query, value, usable) -> spare.plan(query, attempt, freed, usable));
        Claims before = anywhere.verdict() instanceof Verdict.Refuse ? takeovers.needsOfReplaced(attempt.query) : null;
        if (before == null
                || before.map((resource, need) -> need - room.capacity(resource))
                                .size()
                        == 0) {
            return anywhere;
        }
        Plan smaller =
                planBy(attempt, room, freed -> (query, value, usable) -> spare.shrink(query, attempt, before, freed));
        return smaller.verdict() instanceof Verdict.Place ? smaller : anywhere;
    }

    /** While it can have neither, the query waits for what stood in the way of its floor, as long as one may come. */
    private Plan orOnSpare(Plan atFloor, Attempt attempt, Urgency urgency, Room room) {
        if (!(atFloor.verdict() instanceof Verdict.Refuse refuse) || !attempt.query.mayBeSlowed()) {
            return atFloor;
        }
        countAsRefused(attempt, refuse.rejection());
        Plan onSpare = draftedOrOnSpare(atFloor, attempt, room);
        boolean floorMayCome = refuse.rejection().retryable() && !urgency.isTooLateForAFloor(time.now());
        return onSpare.verdict() instanceof Verdict.Refuse && floorMayCome ? atFloor : onSpare;
    }

    private Plan planBy(Attempt attempt, Room room, Function<Room, Planner> planner) {
        return takeovers.plan(
                attempt,
                room,
                freed -> new TenantPlanner(freed)
                        .plan(
                                attempt.query,
                                attempt.value,
                                takeovers.coreHoursDueFrom(attempt.query),
                                planner.apply(freed)));
    }

    /** The prices hear once of each query that is refused, or is refused a floor. Preemptible work buys none. */
    void countAsRefused(Attempt attempt, Decision.Rejection refusal) {
        if (!attempt.isQuote && !attempt.preemptible && !attempt.countedAsRefused) {
            attempt.countedAsRefused = true;
            pricing.refused(attempt.query, attempt.value, refusal, time.nowS());
        }
    }
}
