package dev.tollgate.replay;

import dev.tollgate.model.Query;
import dev.tollgate.replay.world.Scheduler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A holder resizes its query some time after that has started. So if a query waits, its replacements come as much later. */
final class Successions {
    /** A query whose time in the trace has come, but that has no decision yet. */
    private record Due(long at, List<Runnable> replacements) {}

    private final Scheduler scheduler;
    private final Map<String, Due> due = new HashMap<>();
    /** Of running queries that started late. */
    private final Map<String, Long> delays = new HashMap<>();

    Successions(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** Call it at the query's time in the trace. */
    void inTurn(Query query, Runnable submit) {
        long at = scheduler.now();
        String replaces = query.replaces();
        Due earlier = replaces == null ? null : due.get(replaces);
        due.put(query.id(), new Due(at, new ArrayList<>(0)));
        if (earlier != null) {
            earlier.replacements.add(() -> scheduler.after(at - earlier.at, submit));
        } else if (replaces != null && delays.containsKey(replaces)) {
            scheduler.after(delays.get(replaces), submit);
        } else {
            submit.run();
        }
    }

    /** It has its decision, or will get none. */
    void settled(String id, boolean admitted) {
        Due own = due.remove(id);
        if (own == null) {
            return;
        }
        long delay = scheduler.now() - own.at;
        if (admitted && delay > Scheduler.micros(ReplaySummary.PROMPT_S)) {
            delays.put(id, delay);
        }
        own.replacements.forEach(Runnable::run);
    }

    void released(String id) {
        delays.remove(id);
    }
}
