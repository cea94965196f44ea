package dev.tollgate.model;

import com.fasterxml.jackson.annotation.JsonGetter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code GET /v1/topology}.
 *
 * @param latest false if the first cell could not be asked, so that a later version may exist
 * @param resources as in {@link ClusterConfig}
 */
public record TopologyView(
        long version,
        boolean latest,
        Topology topology,
        List<Cell> cells,
        List<String> resources,
        List<String> fencedCells,
        int featureLevel,
        @Nullable Ownership ownership,
        @Nullable String clusterId) {

    public static TopologyView of(ClusterConfig config, boolean latest, List<String> fencedCells) {
        return new TopologyView(
                config.version(),
                latest,
                config.topology(),
                config.cells(),
                config.resources(),
                fencedCells,
                config.featureLevel(),
                config.ownership(),
                config.clusterId());
    }

    /** It is written with its version, so that whoever cuts it out to edit it takes that along. */
    @JsonGetter("topology")
    public SavedTopology saved() {
        return new SavedTopology(version, topology);
    }

    public ClusterConfig charter() {
        return new ClusterConfig(version, topology, cells, resources, featureLevel, ownership, clusterId);
    }

    /** What the cluster would make of a change. */
    public Amendment amendment() {
        return new Amendment(charter(), fencedCells);
    }

    /** For a program that may be older than its cluster, and so not know that one's feature level. */
    public Estate estateAtOwnLevel() {
        return new Estate(new ClusterConfig(version, topology, cells, resources, FeatureLevel.LATEST, ownership, null));
    }
}
