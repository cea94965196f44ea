package dev.tollgate.model;

import static java.util.Objects.requireNonNullElse;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a cell is to own, besides what it has. The body of {@code PUT /v1/cells/NAME}.
 *
 * @param create whether the cell may be a new one
 * @param sites whose compute and outgoing links it takes
 * @param tenants whose quotas it takes
 * @param topology put in force in the same version, so that its new sites can belong to the cell from the start
 * @param leasesEndInS the operator's word that no query of a fenced cell runs for longer than this. By default, the
 *     longest lease that there can be. With {@code restores}, it is about that cell alone.
 * @param restores the history of a fenced cell, whose new generation this cell is
 */
public record Assignment(
        boolean create,
        List<String> sites,
        List<String> tenants,
        @Nullable Topology topology,
        @Nullable Integer leasesEndInS,
        @Nullable ArchivedCell restores) {

    public Assignment(
            boolean create,
            List<String> sites,
            List<String> tenants,
            @Nullable Topology topology,
            @Nullable Integer leasesEndInS) {
        this(create, sites, tenants, topology, leasesEndInS, null);
    }

    public Assignment {
        sites = Require.entries("sites", requireNonNullElse(sites, List.of()), 0, Topology.MAX_SITES);
        tenants = Require.entries("tenants", requireNonNullElse(tenants, List.of()), 0, Topology.MAX_TENANTS);
        if (leasesEndInS != null) {
            Require.between("leases_end_in_s", leasesEndInS, 0, Query.MAX_LEASE_S);
        }
    }

    /** Throws an {@link InvalidInputException} if it has a field that some node would drop. */
    public void checkLevel(ClusterConfig inForce) {
        if (restores != null) {
            Capability.RESTORED_CELLS.requireFor("restores", inForce.featureLevel());
        }
        if (topology != null) {
            topology.checkNewTenants(inForce.topology().tenants(), inForce.featureLevel());
        }
    }
}
