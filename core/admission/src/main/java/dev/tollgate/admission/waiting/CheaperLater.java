package dev.tollgate.admission.waiting;

import dev.tollgate.admission.scheduling.Attempt;
import dev.tollgate.admission.scheduling.GuardedPricing;
import dev.tollgate.admission.scheduling.RunningQueries;
import dev.tollgate.admission.state.LeaderContext;
import dev.tollgate.admission.state.ResourceState;
import dev.tollgate.admission.state.ResourceStates;
import dev.tollgate.admission.state.Timeline;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Reasons;
import dev.tollgate.placement.AvailableCapacity;
import dev.tollgate.placement.Verdict;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Prefers a short wait to a large bill. A query's whole {@code max_wait_s} is taken to be worth as much as its admission.
 * It spends at most the first half of that on saving money, so the rest is still there for finding any room at all.
 */
public final class CheaperLater {
    /** A smaller saving is not worth the second plan that finds it. */
    private static final double LEAST_USD = 1;

    private final ResourceStates states;
    private final Timeline time;
    private final GuardedPricing pricing;
    private final RunningQueries running;
    private final AvailableCapacity idle = new Idle();

    public CheaperLater(LeaderContext context, RunningQueries running) {
        states = context.states();
        time = context.time();
        pricing = context.pricing();
        this.running = running;
    }

    public static long givesUpAt(Attempt attempt) {
        return attempt.arrivedAt + (attempt.waitsUntil - attempt.arrivedAt) / 2;
    }

    /** What the query should wait for, or null if it should take this placement. It never becomes a decision. */
    public Decision.@Nullable Rejection worthWaitingFor(Attempt attempt, Placement now) {
        // The query that it replaces may be what fills the cheaper place.
        if (now.usd() < LEAST_USD
                || !attempt.mayWait()
                || attempt.query.replaces() != null
                || time.now() >= givesUpAt(attempt)) {
            return null;
        }
        if (!(pricing.plan(attempt.query, attempt.value, idle) instanceof Verdict.Place place)) {
            return null;
        }
        Placement later = place.admission().placement();
        double saving = now.usd() - later.usd();
        List<Decision.Blocker> full = new ArrayList<>();
        long wait = Math.max(
                timeUntilFree(later.reserved().millicores(), full),
                timeUntilFree(later.reserved().kbps(), full));
        if (saving < LEAST_USD
                || full.isEmpty()
                || wait > givesUpAt(attempt) - time.now()
                || saving < attempt.value * pricing.usdPerValue() * wait / (attempt.waitsUntil - attempt.arrivedAt)) {
            return null;
        }
        String message = "It waits for " + full.get(0).resource() + ", which saves $" + Math.round(saving) + ".";
        return new Decision.Rejection(attempt.query.id(), Reasons.CONGESTED, true, null, full, message);
    }

    private long timeUntilFree(Map<String, Long> amounts, List<Decision.Blocker> full) {
        long longest = 0;
        for (Map.Entry<String, Long> amount : amounts.entrySet()) {
            ResourceState state = states.named(amount.getKey());
            if (amount.getValue() > state.free()) {
                full.add(new Decision.Blocker(amount.getKey(), amount.getValue(), state.free()));
                // With no word of what runs there, it is taken to be like what has been asked of it.
                long unknown = (long) (state.demand.meanDurationS() * Timeline.SECOND);
                longest = Math.max(longest, running.timeUntilFree(state, amount.getValue(), unknown));
            }
        }
        return longest;
    }

    /** The estate with nothing running, and with whatever is broken now. */
    private final class Idle implements AvailableCapacity {
        @Override
        public long capacity(int resource) {
            return states.capacity(resource);
        }

        @Override
        public long used(int resource) {
            return 0;
        }

        @Override
        public long free(int resource) {
            return capacity(resource);
        }

        @Override
        public boolean reachable(int resource) {
            return states.reachable(resource) && !states.get(resource).ownerSilent;
        }
    }
}
