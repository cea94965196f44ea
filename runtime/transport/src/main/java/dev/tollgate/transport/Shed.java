package dev.tollgate.transport;

import static java.util.Objects.requireNonNull;

import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;

/** Why a node turned a request away, or dropped it, under load. The names are the labels of a metric. */
public enum Shed {
    /** Its caller had its share of the node's memory, or of its open requests. */
    NO_ROOM,
    /** The node was too short of CPU to read it soon. A whole batch counts once. */
    NODE_BEHIND,
    /** A query, for a cell that had more from this node than it could decide soon. */
    CELL_BEHIND,
    /** Likewise, for a read, or a request about an ID that this node had not seen to hold a lease. */
    NO_KNOWN_LEASE,
    /** The leader had too many of its kind waiting, or too many of its tenant's. */
    LEADER_BEHIND,
    /** Its caller had hung up, or its time had run out, before the leader took it. */
    CALLER_GONE;

    /** Any thread may use it. */
    public static final class Counts {
        private final Map<Shed, LongAdder> counts = new EnumMap<>(Shed.class);

        public Counts() {
            Stream.of(values()).forEach(reason -> counts.put(reason, new LongAdder()));
        }

        public void add(Shed reason) {
            requireNonNull(counts.get(reason)).increment();
        }

        public long of(Shed reason) {
            return requireNonNull(counts.get(reason)).sum();
        }
    }
}
