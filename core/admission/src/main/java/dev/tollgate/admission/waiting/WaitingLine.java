package dev.tollgate.admission.waiting;

import dev.tollgate.admission.attempts.Attempt;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Queries that wait for the same room. Each sleeps until so much is free that another plan could succeed. */
final class WaitingLine {
    private record Alarm(Attempt attempt, long wakeAtFree) {}

    private final Map<Attempt, Alarm> alarms = new LinkedHashMap<>();
    private final NavigableSet<Alarm> asleep = new TreeSet<>(
            Comparator.comparingLong(Alarm::wakeAtFree).thenComparingLong(alarm -> alarm.attempt.arrivedAt));
    private final RankedQueue awake;

    WaitingLine(TenantTurns turns) {
        awake = new RankedQueue(turns);
    }

    void add(Attempt attempt, long wakeAtFree) {
        Alarm alarm = new Alarm(attempt, wakeAtFree);
        if (alarms.putIfAbsent(attempt, alarm) == null) {
            asleep.add(alarm);
        }
    }

    void remove(Attempt attempt) {
        Alarm alarm = alarms.remove(attempt);
        if (alarm != null && !asleep.remove(alarm)) {
            awake.remove(attempt);
        }
    }

    /** In the order in which they joined. */
    Set<Attempt> attempts() {
        return alarms.keySet();
    }

    /** Returns whether any query is awake. */
    boolean wake(long free) {
        while (!asleep.isEmpty() && asleep.first().wakeAtFree <= free) {
            awake.add(asleep.first().attempt);
            asleep.pollFirst();
        }
        return !awake.isEmpty();
    }

    @Nullable
    Attempt firstAwake() {
        return awake.first();
    }

    /** Puts the query back to sleep, and returns true, if that much is too little for it. */
    boolean skips(Attempt attempt, long free) {
        Alarm alarm = Objects.requireNonNull(alarms.get(attempt));
        if (alarm.wakeAtFree <= free) {
            return false;
        }
        awake.remove(attempt);
        asleep.add(alarm);
        return true;
    }
}
