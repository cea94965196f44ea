package dev.tollgate.admission.waiting;

import dev.tollgate.admission.scheduling.Attempt;
import dev.tollgate.admission.scheduling.RunningQueries;
import dev.tollgate.admission.state.LeaderContext;
import dev.tollgate.admission.state.ResourceState;
import dev.tollgate.admission.state.ResourceStates;
import dev.tollgate.admission.state.Timeline;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Resource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Room that is held for a large waiting query, so that a stream of small ones cannot starve it. Held room is idle, so a
 * query gets it only if it can start in time, and if the value that is turned away meanwhile is within its allowance.
 * Both are judged again at each of its plans. A query holds one resource, and a resource is held for one query.
 */
public final class Holds {
    /** A query may cost others this many times its own value, over its whole wait. */
    private static final double ALLOWANCE = 30;

    /** Below this multiple of the usual query, one release is enough, and the order of the line settles it. */
    private static final double LARGE = 1.5;

    /** Queries that come earlier than this many of their own durations before the start will have gone again. */
    private static final double NOTICE = 4;

    private static final long SOONEST = 2 * Timeline.SECOND;
    private static final long LATEST = 60 * Timeline.SECOND;

    /** Other cells' demand is guessed from their use, as at most this many times this cell's. */
    private static final double MOST_UNSEEN = 10;

    private record Hold(Attempt attempt, ResourceState stock, long needed, long since, double costPerS) {}

    private final ResourceStates states;
    private final Timeline time;
    private final RunningQueries running;
    private final Map<Integer, Hold> byResource = new HashMap<>();
    private final Map<Attempt, Hold> byHolder = new HashMap<>();

    public Holds(LeaderContext context, RunningQueries running) {
        states = context.states();
        time = context.time();
        this.running = running;
    }

    /** Holds what the query lacks most, if that is worth it. */
    void consider(Attempt attempt, List<Decision.Blocker> blockers) {
        // Held room is idle room, so a query first tries its luck for a fifth of the time that it may wait.
        long luck = Math.max(SOONEST, Math.min(LATEST, (attempt.waitsUntil - attempt.arrivedAt) / 5));
        if (time.now() - attempt.arrivedAt < luck) {
            return;
        }
        for (Decision.Blocker blocker : blockers) {
            ResourceState state = states.named(blocker.resource());
            if (blocker.needed() > state.free() + 1) {
                Hold hold = new Hold(attempt, state, blocker.needed(), time.now(), costPerS(state));
                if (couldHelp(hold, blockers.size()) && isWorthIt(hold)) {
                    byHolder.put(attempt, hold);
                    byResource.put(state.index, hold);
                    grow(state);
                }
                return;
            }
        }
    }

    public void giveBack(Attempt attempt) {
        Hold hold = byHolder.isEmpty() ? null : byHolder.remove(attempt);
        if (hold != null) {
            attempt.holdingCost += hold.costPerS * (time.now() - hold.since) / Timeline.SECOND;
            byResource.remove(hold.stock.index);
            hold.stock.held = 0;
            states.touch(hold.stock);
        }
    }

    /** Gives up what is held for queries of lower value, where it stands in this one's way. Returns whether any was. */
    public boolean giveWayTo(Attempt attempt, List<Decision.Blocker> blockers) {
        boolean any = false;
        for (int i = 0; i < blockers.size() && !byResource.isEmpty(); i++) {
            Hold hold = byResource.get(states.named(blockers.get(i).resource()).index);
            if (hold != null && attempt.value > (attempt.mayWait() ? hold.attempt.value : allowanceOf(hold.attempt))) {
                giveBack(hold.attempt);
                any = true;
            }
        }
        return any;
    }

    /** Takes what has fallen free. Returns the holder if it now has all that it needs. */
    @Nullable
    Attempt grow(ResourceState state) {
        Hold hold = byResource.get(state.index);
        long more = hold == null ? 0 : Math.min(hold.needed - state.held, state.free());
        if (hold == null || more <= 0) {
            return null;
        }
        state.held += more;
        states.touch(state);
        return state.held == hold.needed ? hold.attempt : null;
    }

    /** By the resource's name. */
    Map<String, Long> heldFor(Attempt attempt) {
        Hold hold = byHolder.get(attempt);
        return hold == null ? Map.of() : Map.of(hold.stock.resource.name(), hold.stock.held);
    }

    /** Of several full links, one is no use alone. Money does not fall free, and guaranteed cores are not there to hold. */
    private boolean couldHelp(Hold hold, int blockers) {
        Resource resource = hold.stock.resource;
        return !byResource.containsKey(hold.stock.index)
                && (resource.kind() != Resource.Kind.LINK || blockers == 1)
                && !resource.isBudget()
                && !states.estate().hasGuarantees(resource.name())
                && hold.needed <= hold.stock.capacity()
                && hold.needed >= LARGE * hold.stock.demand.meanAmount();
    }

    private boolean isWorthIt(Hold hold) {
        double noticeS = NOTICE * hold.stock.demand.meanDurationS();
        long start = running.timeUntilFree(hold.stock, hold.needed, (long) (noticeS * Timeline.SECOND));
        double startS = (double) start / Timeline.SECOND;
        return start <= hold.attempt.waitsUntil - time.now()
                && startS <= noticeS
                && startS * hold.costPerS <= allowanceOf(hold.attempt);
    }

    private static double allowanceOf(Attempt attempt) {
        return ALLOWANCE * attempt.value - attempt.holdingCost;
    }

    private static double costPerS(ResourceState state) {
        return state.demand.valuePerS() * Math.min(MOST_UNSEEN, 1 + state.usedByOthers / (state.reserved + 1.0));
    }
}
