package dev.tollgate.testbed.commands;

import dev.tollgate.console.ArchiveOptions;
import dev.tollgate.console.ClusterShape;
import dev.tollgate.deploy.ClusterFile;
import dev.tollgate.deploy.layout.ArchiveChoice;
import dev.tollgate.formats.Documents;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.Topology;
import dev.tollgate.testbed.cluster.Lifetime;
import dev.tollgate.testbed.cluster.LocalCluster;
import dev.tollgate.testbed.cluster.Options;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "up",
        description = "Starts a whole cluster on loopback, or whatever of DIR's cluster is not running, and returns"
                + " once it admits.")
final class UpCommand implements Callable<Integer> {
    enum Switch {
        ON,
        OFF
    }

    @Option(names = "--topology", paramLabel = "FILE", description = "Sites and links. Needed only for a new DIR.")
    private @Nullable Path topology;

    @Mixin
    private final ClusterDir dir = new ClusterDir();

    @Mixin
    private final ClusterShape shape = new ClusterShape();

    @Mixin
    private final ArchiveOptions archive = new ArchiveOptions();

    @Option(names = "--agents", paramLabel = "N", description = "Agents at each site. Default: 1.")
    private @Nullable Integer agents;

    @Option(names = "--wan", paramLabel = "on|off", description = "Emulate the links between sites. Default: on.")
    private @Nullable Switch wan;

    @Option(names = "--scale", paramLabel = "K", description = "One byte of data stands for K. Default: 1000.")
    private @Nullable Double scale;

    @Option(names = "--base-port", paramLabel = "P", description = "The first port. Default: a free range.")
    private @Nullable Integer basePort;

    @Option(names = "--extend", description = "Add the sites and links of an edited topology to DIR's processes.")
    private boolean extend;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Options options = options();
        ArchiveChoice store = archive.choice(System.getenv());
        if (extend) {
            if (options.topology() == null) {
                throw new InvalidInputException("--extend", "needs the edited file. Add --topology.");
            }
            LocalCluster.extend(dir.path, options.topology());
        }
        LocalCluster cluster = LocalCluster.prepare(dir.path, options, Lifetime.DETACHED);
        if (store != null) {
            cluster.useArchive(store);
        }
        cluster.start(System.err::println);
        ClusterFile.Node first = cluster.nodes().serving().get(0);
        System.out.println("The cluster is up at " + first.url() + ". All its nodes are listed in "
                + dir.path.resolve("cluster.json"));
        return 0;
    }

    private Options options() throws IOException {

        return new Options(
                topology == null ? null : Documents.read(topology, Topology.class),
                shape.cells,
                shape.replicas,
                agents,
                shape.workers,
                scale,
                wan == null ? null : wan == Switch.ON,
                basePort,
                shape.exposure(),
                shape.replicaSites(),
                shape.resilience());
    }
}
