package dev.tollgate.cli;

import dev.tollgate.deploy.layout.Exposure;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How many cells, replicas and workers a cluster has. Null keeps what it has, or takes the default in a new one. */
final class ClusterShape {
    @Option(names = "--cells", paramLabel = "N", description = "Raft groups. Default: one for each region.")
    @Nullable
    Integer cells;

    @Option(
            names = "--replicas",
            paramLabel = "3|5",
            description = "Replicas in each cell. Default: 5, or 3 in a small estate. Running cells grow from 3 to 5.")
    @Nullable
    Integer replicas;

    @Option(
            names = "--replica-sites",
            paramLabel = "CELL=SITE,...",
            description = "Where all of a cell's replicas stand. In a running cell, they move or are added.")
    private Map<String, String> replicaSites = new TreeMap<>();

    @Option(names = "--workers", paramLabel = "N", description = "Workers in all, spread over the sites. Default: 0.")
    @Nullable
    Integer workers;

    @Option(
            names = "--expose",
            paramLabel = "FILE",
            description = "Folders that a relay at each site serves to engines.")
    private @Nullable Path expose;

    Map<String, List<String>> replicaSites() {
        Map<String, List<String>> lists = new TreeMap<>();
        replicaSites.forEach(
                (cell, sites) -> lists.put(cell, List.of(sites.strip().split("\\s*,\\s*", -1))));
        return lists;
    }

    @Nullable
    Exposure exposure() throws IOException {
        return expose == null ? null : Exposure.read(expose);
    }
}
