package dev.tollgate.admission.waiting;

import dev.tollgate.admission.scheduling.Attempt;
import dev.tollgate.admission.scheduling.RunningQueries;
import dev.tollgate.admission.state.ResourceState;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The queries that one resource keeps waiting. Each sleeps until so much is free that another plan could succeed. Room
 * that falls free is offered to those that are awake, in order, until it is gone or a few plans have been in vain. So a
 * release costs about the same however long the line.
 */
final class WaitingLine {
    private static final int VAIN_PLANS_PER_RELEASE = 4;
    /** Those for whom the room has gone again are sent back to sleep without a plan, but only so many for a release. */
    private static final int SKIPS_PER_RELEASE = 256;

    private record Alarm(Attempt attempt, long wakeAtFree) {}

    private final ResourceState state;
    private final Map<Attempt, Alarm> alarms = new HashMap<>();
    private final NavigableSet<Alarm> asleep = new TreeSet<>(
            Comparator.comparingLong(Alarm::wakeAtFree).thenComparingLong(alarm -> alarm.attempt.arrivedAt));
    private final RankedQueue awake;
    private final NavigableMap<Double, Integer> countsByValue = new TreeMap<>();
    private long lastFree;
    private int plansLeft;
    private int skipsLeft;

    WaitingLine(ResourceState state, RunningQueries running) {
        this.state = state;
        awake = new RankedQueue(running);
        lastFree = state.free();
    }

    /** Other routes may make up the rest, so half of what is missing is worth a plan. */
    void add(Attempt attempt, long needed) {
        long missing = needed - state.free();
        Alarm alarm = new Alarm(attempt, state.free() + (missing > 1 ? missing / 2 : state.capacity() / 100 + 1));
        if (alarms.putIfAbsent(attempt, alarm) == null) {
            asleep.add(alarm);
            countsByValue.merge(attempt.value, 1, Integer::sum);
            lastFree = alarms.size() == 1 ? state.free() : Math.min(lastFree, state.free());
        }
    }

    void remove(Attempt attempt) {
        Alarm alarm = alarms.remove(attempt);
        if (alarm != null) {
            asleep.remove(alarm);
            awake.remove(attempt);
            countsByValue.computeIfPresent(attempt.value, (value, count) -> count == 1 ? null : count - 1);
        }
    }

    boolean hasMoreValuableThan(Attempt attempt) {
        return countsByValue.higherKey(attempt.value) != null;
    }

    /** Returns whether there is room to offer. */
    boolean review() {
        long free = state.free();
        if (free > lastFree) {
            plansLeft = VAIN_PLANS_PER_RELEASE;
            skipsLeft = SKIPS_PER_RELEASE;
            while (!asleep.isEmpty() && asleep.first().wakeAtFree <= free) {
                awake.add(asleep.first().attempt);
                asleep.pollFirst();
            }
        }
        lastFree = free;
        return plansLeft > 0 && !awake.isEmpty();
    }

    /** Who is next to be offered the room, if the offer stands. */
    @Nullable
    Attempt next() {
        while (plansLeft > 0 && skipsLeft > 0 && state.free() > 0) {
            Alarm alarm = alarms.get(awake.first());
            if (alarm == null || alarm.wakeAtFree <= state.free()) {
                return alarm == null ? null : alarm.attempt;
            }
            awake.remove(alarm.attempt);
            asleep.add(alarm);
            skipsLeft--;
        }
        return null;
    }

    void offeredInVain() {
        plansLeft--;
    }
}
