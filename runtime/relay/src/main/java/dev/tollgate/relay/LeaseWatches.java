package dev.tollgate.relay;

import dev.tollgate.model.Placement;
import dev.tollgate.relay.hop.ReadRefusal;
import io.vertx.core.Future;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The queries that read through this relay. */
final class LeaseWatches {
    static final long STEP_MS = 50;

    /** A query's byte counts are kept until this many later queries have read here. */
    private static final int MOST_REMEMBERED = 20_000;

    private static final int MOST_WATCHED = 10_000;

    private record Holder(String id, String authorization) {}

    private final Records records;
    private final String site;
    private final double scale;
    private final Map<Holder, LeaseWatch> watches = new ConcurrentHashMap<>();
    private final Map<String, Permit> permits = new LinkedHashMap<>(16, 0.75f, true);

    LeaseWatches(Records records, String site, double scale) {
        this.records = records;
        this.site = site;
        this.scale = scale;
    }

    /** Notes a read, and runs {@code stop} if the lease ends before {@link LeaseWatch#closed}. */
    LeaseWatch open(String id, String authorization, Runnable stop) {
        return watches.compute(new Holder(id, authorization), (holder, known) -> {
            if (known == null && watches.size() >= MOST_WATCHED) {
                throw new ReadRefusal(
                        429, "This relay follows " + MOST_WATCHED + " queries already. Try again shortly.");
            }
            LeaseWatch watch = known != null
                    ? known
                    : new LeaseWatch(() -> records.get(id, authorization), placement -> permit(id, placement));
            watch.opened(stop);
            return watch;
        });
    }

    private synchronized Permit permit(String id, Placement placement) {
        if (permits.size() > MOST_REMEMBERED) {
            permits.remove(permits.keySet().iterator().next());
        }
        return permits.computeIfAbsent(id, absent -> new Permit(id, site, placement, scale));
    }

    /** It is told to whoever may read the record, after the lease too. */
    Future<Map<String, Long>> linkBytes(String id, String authorization) {
        LeaseWatch watch = watches.get(new Holder(id, authorization));
        return watch != null && watch.isHeld()
                ? Future.succeededFuture(linkBytes(id))
                : records.get(id, authorization).map(record -> linkBytes(id));
    }

    private synchronized Map<String, Long> linkBytes(String id) {
        Permit permit = permits.get(id);
        return permit == null ? Map.of() : permit.linkBytes();
    }

    void step() {
        watches.forEach((holder, watch) -> {
            watch.step();
            watches.computeIfPresent(holder, (same, known) -> known.isIdle() ? null : known);
        });
    }
}
