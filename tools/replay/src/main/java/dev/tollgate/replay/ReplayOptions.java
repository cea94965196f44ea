package dev.tollgate.replay;

import dev.tollgate.model.CellLayout;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Topology;
import dev.tollgate.placement.Policy;
import org.jspecify.annotations.Nullable;

/**
 * How the cluster of a replay is set up.
 *
 * @param cells null for one in each region
 * @param newsDelayS added to the network's delay for the fills and prices that cells tell each other, but not for loans
 * @param failoverAtS the trace's time at which every cell loses its leader
 */
public record ReplayOptions(
        Policy policy,
        @Nullable Integer cells,
        double newsDelayS,
        @Nullable Double failoverAtS) {
    private static final int REPLICAS = 3;

    public static ReplayOptions of(Policy policy) {
        return new ReplayOptions(policy, null, 0, null);
    }

    public ReplayOptions withCells(@Nullable Integer count) {
        return new ReplayOptions(policy, count, newsDelayS, failoverAtS);
    }

    public ReplayOptions withNewsDelayS(double seconds) {
        return new ReplayOptions(policy, cells, seconds, failoverAtS);
    }

    public ReplayOptions withFailoverAtS(double atS) {
        return new ReplayOptions(policy, cells, newsDelayS, atS);
    }

    ClusterConfig charter(Topology topology) {
        return cells == null
                ? ClusterConfig.found(topology)
                : ClusterConfig.found(topology, CellLayout.of(topology, cells, REPLICAS));
    }
}
