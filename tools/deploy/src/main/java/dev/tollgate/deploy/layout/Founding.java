package dev.tollgate.deploy.layout;

import dev.tollgate.model.CellLayout;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.Topology;
import org.jspecify.annotations.Nullable;

/**
 * The choices that are made once, when a cluster is founded.
 *
 * @param cells by default, one for each region
 * @param replicas in each cell: 3 or 5. By default five, where the estate has the sites for them.
 */
public record Founding(@Nullable Integer cells, @Nullable Integer replicas) {
    public static final Founding DEFAULT = new Founding(null, null);

    public ClusterConfig charter(Topology topology) {
        return ClusterConfig.found(
                topology,
                cells == null ? CellLayout.byRegion(topology, replicas) : CellLayout.of(topology, cells, replicas));
    }

    /** Refuses what the logs of a cluster with this charter would contradict. */
    public void requireAgreement(ClusterConfig founded) {
        requireSame("--cells", cells, founded.cells().size());
        requireSame(
                "--replicas", replicas, founded.cells().get(0).replicaSites().size());
    }

    private static void requireSame(String option, @Nullable Integer asked, int founded) {
        if (asked != null && asked != founded) {
            throw new InvalidInputException(
                    option,
                    "is " + asked + ", but this folder's cluster was founded with " + founded
                            + ". Leave it out, or use a new folder.");
        }
    }
}
