package dev.tollgate.testbed.execution;

import dev.tollgate.deploy.ClusterFile;
import dev.tollgate.deploy.Kit;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.testbed.cluster.LocalCluster;
import dev.tollgate.testbed.wan.WanConfig;
import dev.tollgate.testbed.wan.WanControl;
import dev.tollgate.transport.NodeConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Where queries run.
 *
 * @param scale one byte between workers stands for this many
 * @param security the driver's certificate, or null on loopback
 * @param wan the emulator, if there is one
 */
public record Floor(
        List<ClusterFile.Node> workers,
        double scale,
        NodeConfig.@Nullable Security security,
        @Nullable WanControl wan) {
    private static Floor of(LocalCluster cluster) throws IOException {
        return new Floor(staffed(cluster.nodes()), cluster.scale(), null, cluster.hasWan() ? cluster.wan() : null);
    }

    /** The folder is a local cluster's, whose links have their own scale, or a kit for real machines. */
    public static Floor in(Path dir, @Nullable Double scale) throws IOException {
        if (!LocalCluster.livesIn(dir)) {
            double chosen = WanConfig.checkScale(Objects.requireNonNullElse(scale, WanConfig.DEFAULT_BULK_SCALE));
            return new Floor(staffed(ClusterFile.read(dir)), chosen, Kit.driverSecurity(dir), null);
        }
        Floor floor = of(LocalCluster.open(dir));
        if (scale != null && scale != floor.scale) {
            throw new InvalidInputException(
                    "--scale", "differs from this cluster's. Give it to 'tollgate up' instead.");
        }
        return floor;
    }

    private static List<ClusterFile.Node> staffed(ClusterFile cluster) {
        List<ClusterFile.Node> workers = cluster.workers();
        List<String> sites = cluster.serving().stream()
                .map(ClusterFile.Node::site)
                .distinct()
                .toList();
        for (String site : sites) {
            if (workers.stream().noneMatch(worker -> worker.site().equals(site))) {
                throw new InvalidInputException(
                        "--execute",
                        "needs a worker at every site, and " + site + " has none. Start the cluster with --workers "
                                + sites.size() + " or more.");
            }
        }
        return workers;
    }
}
