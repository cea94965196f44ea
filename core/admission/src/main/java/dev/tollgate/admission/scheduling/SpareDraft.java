package dev.tollgate.admission.scheduling;

import dev.tollgate.admission.attempts.Attempt;
import dev.tollgate.admission.state.FrozenRoom;
import dev.tollgate.admission.state.Room;
import dev.tollgate.placement.Planner;
import dev.tollgate.placement.Verdict;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A search for spare takes several plans, which would fill the leader's thread. So a planner thread makes it, by rank alone.
 * The leader then only checks the result, and asks whether the tenant's rights give the cheapest placement more.
 *
 * @param cheapest at the lowest bill, whether or not spare reaches it
 * @param found by rank. Null if the query would wait or be refused.
 * @param speeds the best first
 * @param speed at which spare reached what was found, or 0 if that is admitted without any
 */
record SpareDraft(Plan cheapest, @Nullable Plan found, List<Double> speeds, double speed) {
    /** Null if the query has no placement even on an idle estate. */
    @SuppressWarnings("ReferenceEquality")
    static @Nullable SpareDraft of(Planner planner, Attempt attempt, FrozenRoom room, long now, double usdPerValue) {
        SparePlanner.Search search = SparePlanner.draft(planner, attempt, room, now, usdPerValue);
        TenantPlanner limited = new TenantPlanner(room);
        Plan found = limited.plan(attempt.query, attempt.value, search);
        Verdict lowest = search.cheapest();
        Plan cheapest = lowest == null || lowest == found.verdict()
                ? found
                : limited.plan(attempt.query, attempt.value, (query, value, usable) -> lowest);
        return cheapest.verdict() instanceof Verdict.Place
                ? new SpareDraft(
                        cheapest,
                        found.verdict() instanceof Verdict.Place ? found : null,
                        SparePlanner.speedsFor(attempt, now),
                        search.speed())
                : null;
    }

    /** What the query can have of the live room. Null if only a new search can tell. */
    @Nullable
    Plan choose(Attempt attempt, Room live) {
        for (double wanted : speeds) {
            if (isReached(cheapest, attempt, wanted, live)) {
                return cheapest;
            } else if (found != null && wanted == speed) {
                return isReached(found, attempt, wanted, live) ? found : null;
            }
        }
        return found;
    }

    private static boolean isReached(Plan plan, Attempt attempt, double speed, Room live) {
        return SparePlanner.isReached(
                attempt, ((Verdict.Place) plan.verdict()).admission().placement(), speed, live);
    }
}
