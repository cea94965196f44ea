package dev.tollgate.kubernetes;

import io.fabric8.kubernetes.client.KubernetesClient;
import io.fabric8.kubernetes.client.KubernetesClientException;
import io.fabric8.kubernetes.client.extended.leaderelection.LeaderCallbacks;
import io.fabric8.kubernetes.client.extended.leaderelection.LeaderElectionConfigBuilder;
import io.fabric8.kubernetes.client.extended.leaderelection.resourcelock.LeaderElectionRecord;
import io.fabric8.kubernetes.client.extended.leaderelection.resourcelock.LeaseLock;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Elects the copy that acts. Two leaders would only double the work, while none would let leases run out. So a leader that
 * cannot reach the API server goes on renewing them, and gives way only once it sees another.
 */
final class Election {
    private static final Duration TERM = Duration.ofSeconds(10);
    private static final Duration RENEW_WITHIN = Duration.ofSeconds(7);
    private static final Duration RETRY = Duration.ofSeconds(1);

    final CompletableFuture<Boolean> won = new CompletableFuture<>();

    /** Completes with the name of the copy that has taken this one's place. */
    final CompletableFuture<String> replaced = new CompletableFuture<>();

    private final KubernetesClient client;
    private final String lease;
    private final Metrics metrics;
    private final String identity = System.getenv().getOrDefault("HOSTNAME", "tollgate") + "_" + UUID.randomUUID();

    Election(KubernetesClient client, String lease, Metrics metrics) {
        this.client = client;
        this.metrics = metrics;
        this.lease = lease;
    }

    void stand() {
        var unused = client.leaderElector()
                .withConfig(new LeaderElectionConfigBuilder()
                        .withName(lease)
                        .withLock(lock())
                        .withLeaseDuration(TERM)
                        .withRenewDeadline(RENEW_WITHIN)
                        .withRetryPeriod(RETRY)
                        .withLeaderCallbacks(new LeaderCallbacks(() -> won.complete(true), () -> {}, this::saw))
                        .build())
                .build()
                .start()
                .whenCompleteAsync(
                        (ended, fault) -> stand(),
                        CompletableFuture.delayedExecutor(RETRY.toMillis(), TimeUnit.MILLISECONDS));
    }

    /** A copy that was paused or cut off would otherwise learn of it only at its next poll. */
    boolean isLost() {
        try {
            LeaderElectionRecord record = lock().get(client);
            if (record != null) {
                saw(record.getHolderIdentity());
            }
        } catch (KubernetesClientException fault) {
            // A missing right must not keep every Job from being stopped.
            if (!ApiServer.isRefusal(fault)) {
                throw fault;
            }
        }
        return replaced.isDone();
    }

    /** An idle controller makes no other call, so it is these that show a lost API server or a missing right. */
    private LeaseLock lock() {
        int slash = lease.indexOf('/');
        return new LeaseLock(lease.substring(0, slash), lease.substring(slash + 1), identity) {
            @Override
            public synchronized LeaderElectionRecord get(KubernetesClient asked) {
                try {
                    return super.get(asked);
                } catch (RuntimeException fault) {
                    metrics.failed(fault);
                    throw fault;
                }
            }
        };
    }

    private void saw(String leader) {
        if (won.isDone() && leader != null && !leader.isEmpty() && !leader.equals(identity)) {
            replaced.complete(leader);
        }
    }
}
