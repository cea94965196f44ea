package dev.tollgate.trino;

import dev.tollgate.trino.Coordinator.Listed;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Whether a cluster has workers. Without enough, Trino holds every query back, so the router keeps trying its own. That
 * one asks how long a query may run there.
 */
final class Workers {
    private static final Duration PERIOD = Duration.ofSeconds(5);

    /** Each query passes through that state, and a busy coordinator can take this long over it. */
    private static final Duration LONG_WAIT = Duration.ofSeconds(3);

    private static final Duration FIRST_ANSWER_WAIT = Duration.ofSeconds(8);

    private static final Logger LOG = LoggerFactory.getLogger(Workers.class);

    private final RouterConfig.Cluster cluster;
    private final Coordinator coordinator;
    private volatile CompletableFuture<String> trial = CompletableFuture.failedFuture(limitUnknown());
    private volatile @Nullable String maxRunTime;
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

    /** As the cluster last said since it was last out of reach. Until it has, this waits a little. */
    CompletableFuture<String> maxRunTime() {
        String known = maxRunTime;
        return known != null
                ? CompletableFuture.completedFuture(known)
                : trial.copy()
                        .orTimeout(FIRST_ANSWER_WAIT.toSeconds(), TimeUnit.SECONDS)
                        .exceptionallyCompose(fault -> CompletableFuture.failedFuture(
                                Faults.cause(fault) instanceof RoutingRefusal why ? why : limitUnknown()));
    }

    /** It may come back with another configuration. */
    void unreachable(long nowNanos) {
        maxRunTime = null;
        dueNanos = nowNanos;
    }

    void listed(List<Listed> queries, long nowNanos) {
        if (!trial.isDone()) {
            if (!missing && queries.stream().anyMatch(this::waitsForThem)) {
                LOG.warn("Avoiding the cluster at {}, which has no workers", cluster.site());
                missing = true;
            }
        } else if (nowNanos - dueNanos >= 0) {
            dueNanos = nowNanos + PERIOD.toNanos();
            trial = coordinator.maxRunTime().whenComplete((limit, fault) -> {
                if (fault == null) {
                    maxRunTime = limit;
                    missing = false;
                }
            });
        }
    }

    private static RoutingRefusal limitUnknown() {
        return new RoutingRefusal("it has not yet said how long a query may run there, for which it needs a worker");
    }

    private boolean waitsForThem(Listed query) {
        return query.user().equals(cluster.user())
                && query.state().equals("WAITING_FOR_RESOURCES")
                && query.age().compareTo(LONG_WAIT) > 0;
    }
}
