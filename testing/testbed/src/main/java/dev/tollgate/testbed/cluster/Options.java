package dev.tollgate.testbed.cluster;

import dev.tollgate.deploy.layout.Exposure;
import dev.tollgate.deploy.layout.Founding;
import dev.tollgate.deploy.layout.Resilience;
import dev.tollgate.model.Topology;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What is asked of {@link LocalCluster#up}. Null keeps what the folder has, or takes the default in a new one.
 *
 * @param cells by default, one for each region
 * @param replicas in each cell: 3 or 5; by default five, where the estate has the sites for them
 * @param agents at each site; by default 1
 * @param workers in all, spread over the sites; by default none
 * @param scale one byte of a query's data stands for this many; by default 1,000
 * @param wan whether traffic between sites crosses the emulated WAN, as it does by default
 * @param basePort the first port; by default a free range is picked
 * @param replicaSites by cell, for those whose replicas are placed by hand
 * @param exposure what the relays serve; by default there are none
 */
public record Options(
        @Nullable Topology topology,
        @Nullable Integer cells,
        @Nullable Integer replicas,
        @Nullable Integer agents,
        @Nullable Integer workers,
        @Nullable Double scale,
        @Nullable Boolean wan,
        @Nullable Integer basePort,
        @Nullable Exposure exposure,
        Map<String, List<String>> replicaSites,
        Resilience resilience) {
    /** Starts a folder again as it was. */
    public static final Options AS_BEFORE =
            new Options(null, null, null, null, null, null, null, null, null, Map.of(), Resilience.UNCHANGED);

    public static Options of(Topology topology) {
        return new Options(topology, null, null, null, null, null, null, null, null, Map.of(), Resilience.UNCHANGED);
    }

    Founding founding() {
        return new Founding(cells, replicas, replicaSites, resilience);
    }

    public Options withCells(int count) {
        return new Options(
                topology, count, replicas, agents, workers, scale, wan, basePort, exposure, replicaSites, resilience);
    }

    public Options withReplicas(int count) {
        return new Options(
                topology, cells, count, agents, workers, scale, wan, basePort, exposure, replicaSites, resilience);
    }

    public Options withAgents(int count) {
        return new Options(
                topology, cells, replicas, count, workers, scale, wan, basePort, exposure, replicaSites, resilience);
    }

    public Options withWorkers(int count) {
        return new Options(
                topology, cells, replicas, agents, count, scale, wan, basePort, exposure, replicaSites, resilience);
    }

    public Options withScale(double bytes) {
        return new Options(
                topology, cells, replicas, agents, workers, bytes, wan, basePort, exposure, replicaSites, resilience);
    }

    public Options withWan(boolean on) {
        return new Options(
                topology, cells, replicas, agents, workers, scale, on, basePort, exposure, replicaSites, resilience);
    }

    public Options withExposure(Exposure folders) {
        return new Options(
                topology, cells, replicas, agents, workers, scale, wan, basePort, folders, replicaSites, resilience);
    }
}
