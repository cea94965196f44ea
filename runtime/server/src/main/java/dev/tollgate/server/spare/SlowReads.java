package dev.tollgate.server.spare;

import dev.tollgate.model.Estate;
import dev.tollgate.model.QueryId;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The holders' calls that wait for their queries' homes. One that waits long is answered from a deposit, if there is one. */
final class SlowReads {
    /** A deposit may outlast its lease, so the home has the first word. */
    private static final long PATIENCE = 150_000;

    /** By then the holder's last answer has run out. */
    private static final long USEFUL_FOR = 2_000_000;

    private static final int MOST_WAITING = 20_000;

    private record Waiting(Speeds.Call call, AtomicBoolean answered, long since) {}

    private final Queue<Waiting> unsought = new ArrayDeque<>();
    private final Queue<Waiting> sought = new ArrayDeque<>();
    /** The latest of each that is sought. */
    private final Map<String, Waiting> byId = new HashMap<>();

    /** The site whose agents keep the ID's deposit. Every node must name the same one. */
    static String depositSite(String id, Estate estate) {
        String site = QueryId.siteOf(id);
        return site != null
                ? site
                : estate.cells().get(estate.homeOf(id)).replicaSites().get(0);
    }

    /** Returns a call of which only the first reply counts, from any thread. */
    Speeds.Call add(Speeds.Call call, long now) {
        AtomicBoolean answered = new AtomicBoolean();
        Speeds.Call once = new Speeds.Call(
                call.id(),
                call.claims(),
                call.deadline(),
                once(answered, call.answer()),
                once(answered, call.refuse()));
        if (call.claims() && unsought.size() + sought.size() < MOST_WAITING) {
            unsought.add(new Waiting(once, answered, now));
        }
        return once;
    }

    void tick(long now, Consumer<String> seek) {
        while (!unsought.isEmpty() && now - unsought.element().since >= PATIENCE) {
            Waiting waiting = unsought.remove();
            if (!waiting.answered.get()) {
                sought.add(waiting);
                byId.put(waiting.call.id(), waiting);
                seek.accept(waiting.call.id());
            }
        }
        while (!sought.isEmpty() && now - sought.element().since >= USEFUL_FOR) {
            Waiting waiting = sought.remove();
            byId.remove(waiting.call.id(), waiting);
        }
    }

    /** Null if none still waits. */
    Speeds.@Nullable Call take(String id) {
        Waiting waiting = byId.remove(id);
        return waiting == null || waiting.answered.get() ? null : waiting.call;
    }

    private static <T> Consumer<T> once(AtomicBoolean answered, Consumer<T> reply) {
        return value -> {
            if (!answered.getAndSet(true)) {
                reply.accept(value);
            }
        };
    }
}
