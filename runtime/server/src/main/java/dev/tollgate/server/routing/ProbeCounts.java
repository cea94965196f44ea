package dev.tollgate.server.routing;

import dev.tollgate.admission.Message;
import java.util.EnumMap;
import java.util.Map;

/** The probes that this node has started, as a leader or as a hub. Any thread may call it. */
public final class ProbeCounts {
    /** How a probe travels. */
    public enum Way {
        STRAIGHT,
        TOUR,
        HUB
    }

    private final Map<Way, Long> counts = new EnumMap<>(Way.class);

    synchronized void add(Message.Probe probe) {
        Way way = probe.survey() != null ? Way.HUB : probe.onward() != null ? Way.TOUR : Way.STRAIGHT;
        counts.merge(way, 1L, Long::sum);
    }

    public synchronized long of(Way way) {
        return counts.getOrDefault(way, 0L);
    }
}
