package dev.tollgate.relay;

import io.vertx.core.Future;
import java.util.HashMap;
import java.util.Map;

/** The queries that read through this relay. */
final class LeaseWatches {
    static final long STEP_MS = 50;

    /** A lease that is held, and what it permits. */
    record Held(LeaseWatch watch, Permit permit) {}

    private final Records records;
    private final Topologies topologies;
    private final Permits permits;
    private final Map<Records.Holder, LeaseWatch> watches = new HashMap<>();

    LeaseWatches(Records records, Topologies topologies, Permits permits) {
        this.records = records;
        this.topologies = topologies;
        this.permits = permits;
    }

    /** Fails unless the lease is held. */
    synchronized Future<Held> confirm(Records.Holder holder) {
        LeaseWatch watch =
                watches.computeIfAbsent(holder, absent -> new LeaseWatch(holder, records, topologies, permits));
        return watch.permit().map(permit -> new Held(watch, permit));
    }

    /** It is told to whoever may read the record, after the lease too. */
    synchronized Future<Map<String, Long>> linkBytes(Records.Holder holder) {
        LeaseWatch watch = watches.get(holder);
        Future<?> allowed = watch != null && watch.isFollowed() ? Future.succeededFuture() : records.record(holder);
        return allowed.map(yes -> permits.trafficOf(holder.id()).linkBytes());
    }

    synchronized void step() {
        watches.values().removeIf(watch -> !watch.step());
    }
}
