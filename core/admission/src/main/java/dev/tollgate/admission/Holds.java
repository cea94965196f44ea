package dev.tollgate.admission;

import dev.tollgate.model.Decision;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Room that is held for a large waiting query, so that a stream of small ones cannot starve it. Held room is idle, so a
 * query gets it only if it can start in time, and if the value that is turned away meanwhile is within its allowance.
 * Both are judged again at each of its plans. A resource is held for one query at a time.
 */
final class Holds {
    /** A query may cost others this many times its own value, over its whole wait. */
    private static final double ALLOWANCE = 30;

    /** Below this multiple of the usual query, one release is enough, and the order of the line settles it. */
    private static final double LARGE = 1.5;

    /** Queries that come earlier than this many of their own durations before the start will have gone again. */
    private static final double NOTICE = 4;

    private static final long SOONEST = 2 * Timeline.SECOND;
    private static final long LATEST = 60 * Timeline.SECOND;
    private static final int MOST_RESOURCES = 2;

    private record Hold(Attempt attempt, ResourceState stock, long needed, long since, double costPerS) {}

    private final ResourceStates stocks;
    private final Timeline time;
    private final RunningQueries running;
    private final Map<Integer, Hold> byResource = new HashMap<>();
    private final Map<Attempt, List<Hold>> byHolder = new HashMap<>();

    Holds(LeaderContext term, RunningQueries running) {
        stocks = term.stocks();
        time = term.time();
        this.running = running;
    }

    /** Once all its room is there, a holder may pay what is left of its allowance, or the holding was for nothing. */
    double thresholdOf(Attempt attempt) {
        List<Hold> holds = byHolder.isEmpty() ? null : byHolder.get(attempt);
        boolean ready = holds != null && holds.stream().allMatch(hold -> hold.stock.held >= hold.needed);
        return ready ? Math.max(attempt.value, allowanceOf(attempt)) : attempt.value;
    }

    /** Holds what the query lacks most, if that is worth it. */
    void consider(Attempt attempt, List<Decision.Blocker> blockers) {
        // Held room is idle room, so a query first tries its luck for a fifth of the time that it may wait.
        long luck = Math.max(SOONEST, Math.min(LATEST, (attempt.waitsUntil - attempt.arrivedAt) / 5));
        if (time.now() - attempt.arrivedAt < luck) {
            return;
        }
        List<Hold> wanted = new ArrayList<>();
        for (Decision.Blocker blocker : blockers) {
            ResourceState stock = stocks.named(blocker.resource());
            if (wanted.size() < MOST_RESOURCES && blocker.needed() > stock.free() + 1) {
                if (!mayHold(stock, blocker.needed())) {
                    return;
                }
                wanted.add(new Hold(attempt, stock, blocker.needed(), time.now(), costPerS(stock)));
            }
        }
        if (!wanted.isEmpty() && isWorthIt(attempt, wanted)) {
            byHolder.put(attempt, wanted);
            for (Hold hold : wanted) {
                byResource.put(hold.stock.index, hold);
                grow(hold.stock);
            }
        }
    }

    /** Returns whether anything was held for the query. */
    boolean giveBack(Attempt attempt) {
        List<Hold> holds = byHolder.isEmpty() ? null : byHolder.remove(attempt);
        for (Hold hold : holds == null ? List.<Hold>of() : holds) {
            attempt.holdingCost += hold.costPerS * (time.now() - hold.since) / Timeline.SECOND;
            byResource.remove(hold.stock.index);
            hold.stock.held = 0;
            stocks.touch(hold.stock);
        }
        return holds != null;
    }

    /** Gives up what is held for queries of lower value, where it stands in this one's way. Returns whether any was. */
    boolean giveWayTo(Attempt attempt, List<Decision.Blocker> blockers) {
        boolean any = false;
        for (int i = 0; i < blockers.size() && !byResource.isEmpty(); i++) {
            Hold hold = byResource.get(stocks.named(blockers.get(i).resource()).index);
            if (hold != null && attempt.value > (attempt.mayWait() ? hold.attempt.value : allowanceOf(hold.attempt))) {
                any |= giveBack(hold.attempt);
            }
        }
        return any;
    }

    /** Takes what has fallen free. Returns the holder if it now has all that it needs of this resource. */
    @Nullable
    Attempt grow(ResourceState stock) {
        Hold hold = byResource.get(stock.index);
        if (hold == null || stock.held >= hold.needed) {
            return null;
        }
        long lacks = hold.needed - stock.held;
        long more = Math.min(lacks, stock.free());
        if (more > 0) {
            stock.held += more;
            stocks.touch(stock);
        }
        return more == lacks ? hold.attempt : null;
    }

    /** By the resource's name. */
    Map<String, Long> heldFor(Attempt attempt) {
        Map<String, Long> held = new TreeMap<>();
        byHolder.getOrDefault(attempt, List.of())
                .forEach(hold -> held.put(hold.stock.resource.name(), hold.stock.held));
        return held;
    }

    private static double allowanceOf(Attempt attempt) {
        return ALLOWANCE * attempt.value - attempt.holdingCost;
    }

    private boolean mayHold(ResourceState stock, long needed) {
        return !byResource.containsKey(stock.index)
                && !stock.resource.isBudget()
                && !stocks.estate().hasGuarantees(stock.resource.name())
                && needed <= stock.capacity()
                && needed >= LARGE * stock.demand.meanAmount();
    }

    private boolean isWorthIt(Attempt attempt, List<Hold> holds) {
        double costPerS = holds.stream().mapToDouble(Hold::costPerS).sum();
        double longestS =
                Math.min((double) (attempt.waitsUntil - time.now()) / Timeline.SECOND, allowanceOf(attempt) / costPerS);
        return holds.stream().allMatch(hold -> {
            double usualS = hold.stock.demand.meanDurationS();
            long unknown = (long) (NOTICE * usualS * Timeline.SECOND);
            double startS = (double) running.timeUntilFree(hold.stock, hold.needed, unknown) / Timeline.SECOND;
            return startS <= Math.min(longestS, NOTICE * usualS);
        });
    }

    /** Other cells' demand is not known, so it is taken to be in proportion to their use. */
    private static double costPerS(ResourceState stock) {
        return stock.demand.valuePerS() * Math.min(10, 1 + stock.usedByOthers / (stock.reserved + 1.0));
    }
}
