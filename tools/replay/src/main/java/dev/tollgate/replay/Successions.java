package dev.tollgate.replay;

import static java.util.Objects.requireNonNull;

import dev.tollgate.model.Query;
import dev.tollgate.model.TraceLine;
import dev.tollgate.replay.world.Scheduler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * A holder resizes its query some time after that has started, and asks for one size at a time. So if a query waits, its
 * replacements come as much later.
 */
final class Successions {
    /** A query whose time in the trace has come, but that has no decision yet. */
    private record Due(Query query, long at, List<Runnable> followers) {}

    private final Scheduler scheduler;
    private final Map<String, Due> due = new HashMap<>();
    /** The latest of those, by the ID that it replaces. */
    private final Map<String, Due> dueInPlaceOf = new HashMap<>();
    /** Of running queries that started late. */
    private final Map<String, Long> delays = new HashMap<>();

    private final Heirs heirs = new Heirs();

    Successions(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** Call it at the query's time in the trace. */
    void inTurn(TraceLine line, Consumer<TraceLine> send) {
        Runnable submit = () -> send.accept(heirs.asSent(line));
        Due own = new Due(line.query(), scheduler.now(), new ArrayList<>(0));
        due.put(own.query.id(), own);
        String replaces = own.query.replaces();
        if (replaces == null) {
            submit.run();
            return;
        }
        Due sibling = dueInPlaceOf.put(replaces, own);
        Due earlier = due.get(replaces);
        Long delay = delays.get(heirs.latest(replaces));
        if (sibling != null) {
            sibling.followers.add(() -> afterSibling(line, own.at, send));
        } else if (earlier != null) {
            earlier.followers.add(() -> scheduler.after(own.at - earlier.at, submit));
        } else if (delay != null) {
            scheduler.after(delay, submit);
        } else {
            submit.run();
        }
    }

    /**
     * The running query sets the pace, and not a resize that was refused. If the answer to that was slow, this one's wait is as
     * much shorter, or many such delays would add up.
     */
    private void afterSibling(TraceLine line, long at, Consumer<TraceLine> send) {
        Query query = line.query();
        long turnAt = at + delays.getOrDefault(heirs.latest(requireNonNull(query.replaces())), 0L);
        double lateS = Scheduler.seconds(scheduler.now() - turnAt);
        TraceLine rest = lateS > 0 && query.maxWaitS() > 0
                ? line.withQuery(query.withMaxWaitS(Math.max(Query.NO_WAIT_S, query.maxWaitS() - lateS)))
                : line;
        scheduler.at(Math.max(turnAt, scheduler.now()), () -> send.accept(heirs.asSent(rest)));
    }

    /** It has its decision, or will get none. */
    void settled(String id, boolean admitted) {
        Due own = due.remove(id);
        if (own == null) {
            return;
        }
        dueInPlaceOf.remove(own.query.replaces(), own);
        long delay = scheduler.now() - own.at;
        if (admitted) {
            heirs.admitted(own.query);
            if (delay > Scheduler.micros(ReplaySummary.PROMPT_S)) {
                delays.put(id, delay);
            }
        }
        own.followers.forEach(Runnable::run);
    }

    void released(String id) {
        delays.remove(id);
        heirs.released(id);
    }
}
