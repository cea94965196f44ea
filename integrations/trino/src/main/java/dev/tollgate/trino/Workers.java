package dev.tollgate.trino;

import dev.tollgate.trino.Coordinator.Listed;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Whether a cluster has workers. Without enough, Trino holds every query back, so the router keeps trying its own. */
final class Workers {
    private static final Duration PERIOD = Duration.ofSeconds(5);

    /** Each query passes through that state, and a busy coordinator can take this long over it. */
    private static final Duration LONG_WAIT = Duration.ofSeconds(3);

    private static final Logger LOG = LoggerFactory.getLogger(Workers.class);

    private final RouterConfig.Cluster cluster;
    private final Coordinator coordinator;
    private CompletableFuture<?> trial = CompletableFuture.completedFuture(true);
    private long dueNanos;
    private volatile boolean missing;

    Workers(RouterConfig.Cluster cluster, Coordinator coordinator, long nowNanos) {
        this.cluster = cluster;
        this.coordinator = coordinator;
        dueNanos = nowNanos;
    }

    boolean missing() {
        return missing;
    }

    void listed(List<Listed> queries, long nowNanos) {
        if (!trial.isDone()) {
            if (!missing && queries.stream().anyMatch(this::waitsForThem)) {
                LOG.warn("Avoiding the cluster at {}, which has no workers", cluster.site());
                missing = true;
            }
        } else if (nowNanos - dueNanos >= 0) {
            dueNanos = nowNanos + PERIOD.toNanos();
            trial = coordinator.runTrivialQuery().thenRun(() -> missing = false);
        }
    }

    private boolean waitsForThem(Listed query) {
        return query.user().equals(cluster.user())
                && query.state().equals("WAITING_FOR_RESOURCES")
                && query.age().compareTo(LONG_WAIT) > 0;
    }
}
