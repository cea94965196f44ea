package dev.tollgate.console;

import dev.tollgate.deploy.layout.Exposure;
import dev.tollgate.deploy.layout.Resilience;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How many cells, replicas and workers a cluster has. Null keeps what it has, or takes the default in a new one. */
public final class ClusterShape {
    @Option(names = "--cells", paramLabel = "N", description = "Raft groups. Default: one for each region.")
    public @Nullable Integer cells;

    @Option(
            names = "--replicas",
            paramLabel = "3|5",
            description = "Replicas in each cell. Default: 5, or 3 in a small estate. Running cells grow from 3 to 5.")
    public @Nullable Integer replicas;

    @Option(
            names = "--replica-sites",
            paramLabel = "CELL=SITE,...",
            description = "Where all of a cell's replicas stand. In a running cell, they move or are added.")
    private Map<String, String> replicaSites = new TreeMap<>();

    /** {@link Resilience.Survive#REGION} says what it gains, and why it is not the default. */
    @Option(
            names = "--survive",
            paramLabel = "site|region",
            description = "The loss that each cell's replicas are placed to outlive. Default: site.")
    private Resilience.@Nullable Survive survive;

    /**
     * With standbys, machines that die one after another cost no outage and need no operator. There are none by default,
     * since each takes a voter's machine and disk, and their number cannot be lowered. Add them where a dead replica may
     * go unrepaired for long, and with --survive region. See journal/standbys.md.
     */
    @Option(
            names = "--standbys",
            paramLabel = "N",
            description = "Further replicas in each cell, which take the places of dead ones. Default: 0.")
    private @Nullable Integer standbys;

    @Option(
            names = "--replace-after",
            paramLabel = "SECONDS",
            description = "How long a replica is dead before a standby takes its place. Default: 300.")
    private @Nullable Integer replaceAfterS;

    @Option(names = "--workers", paramLabel = "N", description = "Workers in all, spread over the sites. Default: 0.")
    public @Nullable Integer workers;

    @Option(
            names = "--expose",
            paramLabel = "FILE",
            description = "Folders that a relay at each site serves to engines.")
    private @Nullable Path expose;

    public Resilience resilience() {
        return new Resilience(survive, standbys, replaceAfterS);
    }

    public Map<String, List<String>> replicaSites() {
        Map<String, List<String>> lists = new TreeMap<>();
        replicaSites.forEach(
                (cell, sites) -> lists.put(cell, List.of(sites.strip().split("\\s*,\\s*", -1))));
        return lists;
    }

    public @Nullable Exposure exposure() throws IOException {
        return expose == null ? null : Exposure.read(expose);
    }
}
