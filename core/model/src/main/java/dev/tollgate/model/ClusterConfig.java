package dev.tollgate.model;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of an {@link Estate}: everything on which all cells must agree. An {@link Amendment} makes the next.
 *
 * @param cells the list only grows
 * @param resources every resource that has ever existed, once more for each move. The list only grows, so an index never
 *     changes its meaning.
 * @param featureLevel see {@link FeatureLevel}
 * @param ownership null until something moves
 * @param clusterId tells the cluster from any other that was founded on the same topology. It is random, and never
 *     changes. Null below {@link Capability#ADDRESSED_MESSAGES}, or if the founder has given none.
 */
public record ClusterConfig(
        long version,
        Topology topology,
        List<Cell> cells,
        List<String> resources,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) int featureLevel,
        @Nullable Ownership ownership,
        @Nullable String clusterId) {
    /** Every leader gossips with every other ten times a second. */
    public static final int MAX_CELLS = 100;

    private static final Pattern CLUSTER_ID = Pattern.compile("[A-Za-z0-9_-]{1,64}");

    public ClusterConfig {
        FeatureLevel.requireKnown(featureLevel);
        if (clusterId != null && !CLUSTER_ID.matcher(clusterId).matches()) {
            throw new InvalidInputException("cluster_id", "must be 1 to 64 letters, digits, '-' or '_'.");
        }
        cells = List.copyOf(cells);
        resources = List.copyOf(resources);
    }

    /** The first version, with one cell for each region and three replicas in each. */
    public static ClusterConfig found(Topology topology) {
        return found(topology, CellLayout.byRegion(topology, 3));
    }

    public static ClusterConfig found(Topology topology, List<Cell> cells) {
        checkCellCount(cells.size());
        topology.checkNewTenants(List.of(), FeatureLevel.LATEST);
        return likeRunning(topology, cells);
    }

    /** For a study of a cluster, which may have kept a tenant's name that a new one would refuse. */
    public static ClusterConfig likeRunning(Topology topology, List<Cell> cells) {
        topology.checkBlankTenants();
        return new ClusterConfig(
                1,
                topology,
                cells,
                Amendment.checkSize(Amendment.resourceNames(topology), List.of()),
                FeatureLevel.LATEST,
                null,
                null);
    }

    /** Only for a version that adds cells, since earlier releases had no limit. */
    static void checkCellCount(int cells) {
        if (cells > MAX_CELLS) {
            throw new InvalidInputException(
                    "cells",
                    "would be " + cells + ". A cluster has at most " + MAX_CELLS + ". Give each cell more sites.");
        }
    }

    /** The same version at another level, which only a cluster's founder may choose. */
    public ClusterConfig foundedAt(int level) {
        return new ClusterConfig(version, topology, cells, resources, level, ownership, clusterId);
    }

    /** The same version under an ID, which a cluster gets once: at its founding, or as its level rises. */
    public ClusterConfig withClusterId(String id) {
        return new ClusterConfig(version, topology, cells, resources, featureLevel, ownership, id);
    }

    /**
     * An equal one, whose long lists are the other's own as far as they are equal. It takes less memory, and later comparisons
     * of the two are quick.
     */
    @SuppressWarnings("ReferenceEquality")
    public ClusterConfig sharingWith(ClusterConfig other) {
        List<TenantLimit> tenants = shared(topology.tenants(), other.topology.tenants());
        return new ClusterConfig(
                version,
                tenants == topology.tenants() ? topology : topology.withTenants(tenants),
                cells,
                shared(resources, other.resources),
                featureLevel,
                ownership,
                clusterId);
    }

    private static <T> List<T> shared(List<T> own, List<T> other) {
        List<T> mixed = new ArrayList<>(own);
        int equal = 0;
        for (int i = 0; i < Math.min(own.size(), other.size()); i++) {
            if (own.get(i).equals(other.get(i))) {
                mixed.set(i, other.get(i));
                equal++;
            }
        }
        return equal == own.size() && equal == other.size() ? other : equal > 0 ? mixed : own;
    }

    /** The next version of a cluster that has no fenced cell. */
    public ClusterConfig amend(Topology edited) {
        return new Amendment(this, List.of()).edit(edited);
    }

    /** The {@link #ownership}, which is left out while it is the founding one. */
    public Ownership owners() {
        return ownership != null ? ownership : Ownership.founding(cells.size());
    }
}
