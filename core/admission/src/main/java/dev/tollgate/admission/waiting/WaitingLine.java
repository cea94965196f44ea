package dev.tollgate.admission.waiting;

import dev.tollgate.admission.attempts.Attempt;
import dev.tollgate.admission.state.ResourceState;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The queries that one resource keeps waiting. Each sleeps until so much is free that another plan could succeed. Room
 * that falls free is offered to those that are awake, in order, until it is gone or a few plans have been in vain. So a
 * release costs about the same however long the line.
 */
final class WaitingLine {
    private record Alarm(Attempt attempt, long wakeAtFree) {}

    private final ResourceState state;
    private final Holds holds;
    private final Map<Attempt, Alarm> alarms = new LinkedHashMap<>();
    private final NavigableSet<Alarm> asleep = new TreeSet<>(
            Comparator.comparingLong(Alarm::wakeAtFree).thenComparingLong(alarm -> alarm.attempt.arrivedAt));
    private final RankedQueue awake;
    private long lastFree;
    private long lastUnreserved;
    private int plansLeft;
    private int skipsLeft;

    WaitingLine(ResourceState state, FairOrder order, Holds holds) {
        this.state = state;
        this.holds = holds;
        awake = new RankedQueue(order);
    }

    /** Other routes may make up the rest, so half of what is missing is worth a plan. */
    void add(Attempt attempt, long missing) {
        long free = holds.freeFor(attempt, state);
        Alarm alarm = new Alarm(attempt, free + (missing > 1 ? missing / 2 : state.capacity() / 100 + 1));
        if (alarms.putIfAbsent(attempt, alarm) == null) {
            asleep.add(alarm);
            boolean first = alarms.size() == 1;
            lastFree = Math.min(first ? Long.MAX_VALUE : lastFree, state.free());
            lastUnreserved = Math.min(first ? Long.MAX_VALUE : lastUnreserved, Holds.unreserved(state));
        }
    }

    void remove(Attempt attempt) {
        Alarm alarm = alarms.remove(attempt);
        if (alarm != null) {
            asleep.remove(alarm);
            awake.remove(attempt);
        }
    }

    /** In the order in which they joined. */
    Set<Attempt> attempts() {
        return alarms.keySet();
    }

    /** Returns whether there is room to offer. */
    boolean review() {
        long unreserved = Holds.unreserved(state);
        if (unreserved > lastUnreserved || state.free() > lastFree) {
            plansLeft = WaitingRules.VAIN_PLANS_PER_RELEASE;
            skipsLeft = WaitingRules.SKIPS_PER_RELEASE;
            while (!asleep.isEmpty() && asleep.first().wakeAtFree <= unreserved) {
                awake.add(asleep.first().attempt);
                asleep.pollFirst();
            }
        }
        lastFree = state.free();
        lastUnreserved = unreserved;
        return plansLeft > 0 && !awake.isEmpty();
    }

    /** Who is next to be offered the room, if the offer stands. */
    @Nullable
    Attempt next() {
        while (plansLeft > 0 && skipsLeft > 0 && Holds.unreserved(state) > 0) {
            Alarm alarm = alarms.get(awake.first());
            if (alarm == null || alarm.wakeAtFree <= holds.freeFor(alarm.attempt, state)) {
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
