package dev.tollgate.server;

import dev.tollgate.replica.raft.peers.CoreSupply;
import dev.tollgate.server.http.Metrics;
import dev.tollgate.server.routing.LocalReplica;
import java.util.function.DoubleSupplier;
import java.util.function.ToDoubleFunction;

/** The figures by which a leader finds that it is starved. */
final class CoreMetrics {
    private CoreMetrics() {}

    static void add(Metrics metrics, LocalReplica replica) {
        metrics.gauge(
                "replica_obtainable_cores",
                "The cores that it uses, and what it would get of the idle ones",
                of(replica, CoreSupply::obtainable));
        metrics.gauge(
                "replica_stolen_ratio",
                "Of the time that its machine wanted a core, the share that the host withheld",
                of(replica, CoreSupply::stolenShare));
        metrics.gauge(
                "leader_starved_ratio",
                "The share of the time in which the thread that leads had work and no core",
                of(replica, CoreSupply::leaderLostShare));
    }

    private static DoubleSupplier of(LocalReplica replica, ToDoubleFunction<CoreSupply> figure) {
        return () -> {
            CoreSupply supply = replica.coreSupply();
            return supply == null ? Double.NaN : figure.applyAsDouble(supply);
        };
    }
}
