package dev.tollgate.testbed.wan;

import java.util.List;
import java.util.stream.Stream;

/** The hops from one site to another, and their delay in that direction. */
record WanRoute(List<Hop> hops, long delayNanos) {
    static final WanRoute EMPTY = new WanRoute(List.of(), 0);

    WanRoute then(Hop hop) {
        return new WanRoute(Stream.concat(hops.stream(), Stream.of(hop)).toList(), delayNanos + hop.delayNanos);
    }

    boolean live() {
        return hops.stream().allMatch(Hop::live);
    }

    /**
     * Returns when the busiest hop will have sent these bytes. Every hop is charged now, not when the bytes reach it:
     * booking a far hop ahead of time would hold up the traffic that starts beside it.
     */
    long send(Gate.Kind kind, int bytes, long nowNanos) {
        long sentAt = nowNanos;
        for (Hop hop : hops) {
            sentAt = Math.max(sentAt, hop.lane(kind).send(bytes, nowNanos));
        }
        return sentAt;
    }

    void countDelivered(Gate.Kind kind, int bytes) {
        hops.forEach(hop -> hop.lane(kind).countDelivered(bytes));
    }
}
