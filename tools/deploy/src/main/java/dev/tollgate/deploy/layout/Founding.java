package dev.tollgate.deploy.layout;

import dev.tollgate.model.Cell;
import dev.tollgate.model.CellLayout;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The cells and replicas that are asked for. They found a new cluster, and change the {@link ReplicaSites} of an old one.
 *
 * @param cells by default, one for each region
 * @param replicas in each cell: 3 or 5. By default five, where the estate has the sites for them.
 * @param replicaSites by cell, for those whose replicas are placed by hand. The first site leads a new cell.
 */
public record Founding(
        @Nullable Integer cells,
        @Nullable Integer replicas,
        Map<String, List<String>> replicaSites,
        Resilience resilience) {
    public static final Founding DEFAULT = new Founding(null, null, Map.of());

    public Founding(@Nullable Integer cells, @Nullable Integer replicas, Map<String, List<String>> replicaSites) {
        this(cells, replicas, replicaSites, Resilience.UNCHANGED);
    }

    public Founding {
        if (replicas != null && replicas != 3 && replicas != 5) {
            throw new InvalidInputException("--replicas", "is " + replicas + ". A cell has 3 or 5.");
        }
        replicaSites.forEach((cell, sites) -> {
            if (sites.size() != 3 && sites.size() != 5) {
                throw new InvalidInputException(
                        "--replica-sites",
                        "gives " + cell + " the sites " + sites + ". List all its replicas: 3 or 5.");
            }
        });
    }

    /** Each call founds another cluster, with an ID of its own. */
    public ClusterConfig charter(Topology topology) {
        ClusterConfig usual = ClusterConfig.found(
                topology,
                cells == null ? CellLayout.byRegion(topology, replicas) : CellLayout.of(topology, cells, replicas));
        checkNames(usual);
        Map<String, List<String>> sites = new TreeMap<>(replicaSites);
        if (resilience.survive() == Resilience.Survive.REGION) {
            SitePicker picker = new SitePicker(topology, List.of());
            usual.cells().forEach(cell -> sites.putIfAbsent(cell.name(), picker.overRegions(cell.replicaSites())));
        }
        return new ReplicaSites(sites, Map.of(), resilience)
                .applyTo(usual)
                .withClusterId(HexFormat.of().toHexDigits(new SecureRandom().nextLong()));
    }

    /** Refuses what the logs of a cluster with this charter would contradict. */
    public void requireAgreement(ClusterConfig founded) {
        if (cells != null && cells != founded.cells().size()) {
            throw new InvalidInputException(
                    "--cells",
                    "is " + cells + ", but this folder's cluster was founded with "
                            + founded.cells().size() + ". Leave it out, or use a new folder.");
        }
    }

    void checkNames(ClusterConfig config) {
        List<String> cellNames = config.cells().stream().map(Cell::name).toList();
        List<String> siteNames =
                config.topology().sites().stream().map(Site::name).toList();
        replicaSites.forEach((cell, sites) -> {
            if (!cellNames.contains(cell)) {
                throw new InvalidInputException(
                        "--replica-sites", "names the cell '" + cell + "'. Use one of " + cellNames + ".");
            }
            for (String site : sites) {
                if (!siteNames.contains(site)) {
                    throw new InvalidInputException(
                            "--replica-sites", "names '" + site + "', which is not in the topology.");
                }
            }
        });
    }
}
