package dev.tollgate.server.routing;

import dev.tollgate.admission.Message;
import java.util.concurrent.atomic.AtomicLongArray;

/** The probes that this node has started, as a leader or as a hub. Any thread may call it. */
public final class ProbeCounts {
    /** How a probe travels. */
    public enum Way {
        STRAIGHT,
        TOUR,
        HUB
    }

    private final AtomicLongArray counts = new AtomicLongArray(Way.values().length);

    void add(Message.Probe probe) {
        Way way = probe.survey() != null ? Way.HUB : probe.onward() != null ? Way.TOUR : Way.STRAIGHT;
        counts.incrementAndGet(way.ordinal());
    }

    public long of(Way way) {
        return counts.get(way.ordinal());
    }
}
