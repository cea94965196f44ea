package dev.tollgate.pricing;

import dev.tollgate.model.Query;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/** How long each tenant's queries really hold their reservations, over what they planned. */
final class Overruns {
    private static final int MOST_TENANTS = 10_000;
    /** Past this many running queries, the rest are not timed. */
    private static final int MOST_TIMED = 20_000;

    private static final double MEMORY_QUERIES = 50;
    private static final double WORST_RATIO = 20;

    private static final class Habit {
        double ratio = 1;
        /** The plan itself counts as the first piece of evidence. */
        double evidence = 1;
    }

    private final Map<String, Double> startsS = new HashMap<>();
    private final Map<String, Habit> habits = new LinkedHashMap<>();

    double expectedS(Query query) {
        Habit habit = habits.get(query.tenant());
        return habit == null ? query.durationS() : query.durationS() * habit.ratio;
    }

    void started(Query query, double nowS) {
        if (startsS.size() < MOST_TIMED) {
            startsS.put(query.id(), nowS);
        }
    }

    void ended(Query query, double nowS) {
        Double startS = startsS.remove(query.id());
        if (startS == null) {
            return;
        }
        Habit habit = habits.computeIfAbsent(query.tenant(), tenant -> new Habit());
        double ratio = Math.max(1 / WORST_RATIO, Math.min(WORST_RATIO, (nowS - startS) / query.durationS()));
        habit.evidence = Math.min(MEMORY_QUERIES, habit.evidence + 1);
        habit.ratio += (ratio - habit.ratio) / habit.evidence;
        if (habits.size() > MOST_TENANTS) {
            habits.remove(habits.keySet().iterator().next());
        }
    }
}
