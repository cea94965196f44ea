package dev.tollgate.admission.state;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Where the parts of a leader say which requests they serve, and what they do at each {@link Moment}. */
public final class Parts {
    public static final long SWEEP_PERIOD = 100 * Timeline.MILLISECOND;

    /** At each, the parts act in the order in which they registered. */
    public enum Moment {
        /** Once in each {@link #SWEEP_PERIOD}. */
        SWEEP,
        /** A new version of the topology has been committed. */
        AMENDMENT,
        /** The leader is thrown away, and every open request must be answered. */
        RESIGNATION
    }

    private final Map<Class<?>, BiConsumer<Request, Consumer<Answer>>> servers = new HashMap<>();
    private final Map<Moment, List<Runnable>> actions = new EnumMap<>(Moment.class);

    public <R extends Request> void serve(Class<R> type, BiConsumer<R, Consumer<Answer>> server) {
        if (servers.put(type, (request, reply) -> server.accept(type.cast(request), reply)) != null) {
            throw new IllegalStateException("Two parts serve " + type);
        }
    }

    public void at(Moment moment, Runnable action) {
        actions.computeIfAbsent(moment, unused -> new ArrayList<>()).add(action);
    }

    public void dispatch(Request request, Consumer<Answer> reply) {
        BiConsumer<Request, Consumer<Answer>> server = servers.get(request.getClass());
        if (server == null) {
            reply.accept(new Answer.Invalid("", "A leader cannot serve " + request.getClass()));
        } else {
            server.accept(request, reply);
        }
    }

    public void run(Moment moment) {
        actions.getOrDefault(moment, List.of()).forEach(Runnable::run);
    }
}
