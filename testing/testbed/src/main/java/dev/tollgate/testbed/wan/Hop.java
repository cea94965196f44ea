package dev.tollgate.testbed.wan;

import dev.tollgate.model.Link;
import dev.tollgate.model.Resource;

/** One direction of a link. Control and bulk traffic have a lane each, so that a full link never looks dead. */
final class Hop {
    private static final double LEAST_CONTROL_SHARE = 0.05;

    final String from;
    final String to;
    final long delayNanos;
    private final LinkLane control;
    private final LinkLane bulk;
    private final Link link;
    private boolean cut;

    Hop(String from, String to, Link link, double bulkScale) {
        this.from = from;
        this.to = to;
        this.link = link;
        delayNanos = Math.round(link.rttMs() * 1e6 / 2);
        double bytesPerSecond = link.gbps() * 1e9 / 8;
        bulk = new LinkLane(bytesPerSecond * Math.min(1 / bulkScale, 1 - LEAST_CONTROL_SHARE));
        control = new LinkLane(bytesPerSecond - bulk.bytesPerSecond());
    }

    String name() {
        return Resource.linkName(from, to);
    }

    boolean carriesLike(Hop other) {
        return link.gbps() == other.link.gbps() && delayNanos == other.delayNanos;
    }

    LinkLane lane(Gate.Kind kind) {
        return kind == Gate.Kind.BULK ? bulk : control;
    }

    void apply(Cuts cuts) {
        cut = cuts.block(from, to);
    }

    boolean live() {
        return !cut && control.bytesPerSecond() > 0;
    }

    LinkTraffic traffic() {
        return new LinkTraffic(name(), live(), control.deliveredBytes(), bulk.deliveredBytes(), bulk.bytesPerSecond());
    }
}
