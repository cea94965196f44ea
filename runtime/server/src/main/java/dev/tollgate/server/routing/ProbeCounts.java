package dev.tollgate.server.routing;

import dev.tollgate.admission.Message;
import java.util.EnumMap;
import java.util.Map;

/** The probes that this node has started, as a leader, a hub or the agent that a client called. Any thread may call it. */
public final class ProbeCounts {
    /** How a probe travels. */
    public enum Way {
        STRAIGHT,
        TOUR,
        HUB,
        EARLY
    }

    private final Map<Way, Long> counts = new EnumMap<>(Way.class);

    synchronized void add(Message.Probe probe) {
        boolean goesOn = probe.onward() != null || probe.spokes() != null;
        Way way = probe.survey() != null ? Way.HUB : goesOn ? Way.TOUR : Way.STRAIGHT;
        counts.merge(probe.ticket() != null ? Way.EARLY : way, 1L, Long::sum);
    }

    public synchronized long of(Way way) {
        return counts.getOrDefault(way, 0L);
    }
}
