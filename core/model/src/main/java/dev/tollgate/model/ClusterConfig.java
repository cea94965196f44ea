package dev.tollgate.model;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The stored form of an {@link Estate}: everything on which all cells must agree.
 *
 * @param resources every resource that has ever existed. The list only grows, so an index never changes its meaning.
 * @param featureLevel see {@link FeatureLevel}
 */
public record ClusterConfig(
        long version,
        Topology topology,
        List<Cell> cells,
        List<String> resources,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) int featureLevel) {
    public ClusterConfig {
        FeatureLevel.requireKnown(featureLevel);
        cells = List.copyOf(cells);
        resources = List.copyOf(resources);
    }

    /** The first charter, with one cell for each region and three replicas in each. */
    public static ClusterConfig found(Topology topology) {
        return found(topology, CellLayout.byRegion(topology, 3));
    }

    public static ClusterConfig found(Topology topology, List<Cell> cells) {
        return new ClusterConfig(1, topology, cells, resourceNames(List.of(), topology), FeatureLevel.LATEST);
    }

    /** The same version at another level, which only a cluster's founder may choose. */
    public ClusterConfig foundedAt(int level) {
        return new ClusterConfig(version, topology, cells, resources, level);
    }

    /** The next version, which differs only in its level. */
    public ClusterConfig raisedTo(int level) {
        return new ClusterConfig(version + 1, topology, cells, resources, level);
    }

    /** The next version. Sites keep their order and their cell, and a new one joins the cell nearest to it. */
    public ClusterConfig amend(Topology edited) {
        Map<String, Site> unplaced = new LinkedHashMap<>();
        edited.sites().forEach(site -> unplaced.put(site.name(), site));
        List<Site> sites = new ArrayList<>();
        for (Site old : topology.sites()) {
            Site site = unplaced.remove(old.name());
            if (site == null) {
                throw new InvalidInputException(
                        "sites",
                        "leaves out '" + old.name()
                                + "', whose IDs must keep their home. Keep it, with state: retired.");
            }
            sites.add(site);
        }
        sites.addAll(unplaced.values());
        Topology next = new Topology(sites, edited.links(), edited.tenants(), edited.admissionUsd());
        return new ClusterConfig(
                version + 1, next, CellLayout.extend(cells, next), resourceNames(resources, next), featureLevel);
    }

    private static List<String> resourceNames(List<String> earlier, Topology topology) {
        Set<String> names = new LinkedHashSet<>(earlier);
        topology.sites().forEach(site -> names.add(site.name()));
        for (Link link : topology.links()) {
            names.add(Resource.linkName(link.a(), link.b()));
            names.add(Resource.linkName(link.b(), link.a()));
        }
        for (TenantLimit limit : topology.tenants()) {
            if (limit.maxCores() != null) {
                names.add(Resource.coreQuotaName(limit.name()));
            }
            if (limit.maxGbps() != null) {
                names.add(Resource.bandwidthQuotaName(limit.name()));
            }
        }
        return List.copyOf(names);
    }
}
