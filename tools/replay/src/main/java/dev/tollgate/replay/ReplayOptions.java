package dev.tollgate.replay;

import dev.tollgate.model.CellLayout;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.Topology;
import dev.tollgate.placement.Policy;
import dev.tollgate.pricing.Policies;
import dev.tollgate.replay.baselines.Baseline;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How the cluster of a replay is set up.
 *
 * @param baseline if given, it schedules in place of a cluster, and the policy only learns how long queries take
 * @param cells null for one in each region
 * @param newsDelayS added to the network's delay for the fills and prices that cells tell each other, but not for loans
 * @param failoverAtS the trace's time at which every cell loses its leader
 * @param immortalCells whether replicas step aside from a crash, which gives the ideal to compare real cells with
 */
public record ReplayOptions(
        Policy policy,
        @Nullable Baseline baseline,
        @Nullable Integer cells,
        double newsDelayS,
        @Nullable Double failoverAtS,
        List<Loss> losses,
        boolean immortalCells) {
    private static final int REPLICAS = 3;

    public ReplayOptions {
        if (baseline != null && (!losses.isEmpty() || failoverAtS != null)) {
            throw new InvalidInputException(
                    "policy",
                    "'" + baseline.policyName() + "' models no failures. Leave out the losses, or choose a policy"
                            + " that admits, such as cheapest.");
        }
    }

    /** For a policy of a cluster, or a {@link Baseline}. */
    public static ReplayOptions named(String name) {
        Baseline baseline = Baseline.named(name);
        if (baseline != null) {
            return new ReplayOptions(Policies.named(Policies.DEFAULT), baseline, null, 0, null, List.of(), false);
        }
        if (!Policies.names().contains(name)) {
            throw new InvalidInputException(
                    "policy",
                    "'" + name + "' is not known. Choose one of " + String.join(", ", Policies.names()) + ", "
                            + String.join(", ", Baseline.names()) + ".");
        }
        return of(Policies.named(name));
    }

    public static ReplayOptions of(Policy policy) {
        return new ReplayOptions(policy, null, null, 0, null, List.of(), false);
    }

    public ReplayOptions withCells(@Nullable Integer count) {
        return new ReplayOptions(policy, baseline, count, newsDelayS, failoverAtS, losses, immortalCells);
    }

    public ReplayOptions withNewsDelayS(double seconds) {
        return new ReplayOptions(policy, baseline, cells, seconds, failoverAtS, losses, immortalCells);
    }

    public ReplayOptions withFailoverAtS(double atS) {
        return new ReplayOptions(policy, baseline, cells, newsDelayS, atS, losses, immortalCells);
    }

    public ReplayOptions withLosses(List<Loss> all, boolean sparingCells) {
        return new ReplayOptions(policy, baseline, cells, newsDelayS, failoverAtS, List.copyOf(all), sparingCells);
    }

    /** With losses the number of replicas matters, so it is a real cluster's. */
    ClusterConfig charter(Topology topology) {
        Integer replicas = losses.isEmpty() ? Integer.valueOf(REPLICAS) : null;
        return ClusterConfig.likeRunning(
                topology,
                cells == null ? CellLayout.byRegion(topology, replicas) : CellLayout.of(topology, cells, replicas));
    }
}
