package dev.tollgate.cli;

import dev.tollgate.client.ClientOptions;
import dev.tollgate.client.TollgateClient;
import dev.tollgate.console.ArchiveOptions;
import dev.tollgate.console.ClusterShape;
import dev.tollgate.deploy.Hosts;
import dev.tollgate.deploy.Kit;
import dev.tollgate.deploy.Seat;
import dev.tollgate.deploy.layout.Founding;
import dev.tollgate.formats.Documents;
import dev.tollgate.formats.Revocations;
import dev.tollgate.model.Topology;
import dev.tollgate.model.TopologyView;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "configure",
        description = "Writes each real machine's configuration, certificates and tokens. Run it again after adding a"
                + " site or replacing a host, or to move or add replicas.")
@SuppressWarnings("NullAway.Init")
final class ConfigureCommand implements Callable<Integer> {
    private static final Duration PATIENCE = Duration.ofSeconds(20);

    @Option(names = "--topology", required = true, paramLabel = "FILE", description = "Sites and links.")
    private Path topology;

    @Option(names = "--hosts", required = true, paramLabel = "FILE", description = "Each site's machines.")
    private Path hosts;

    @Option(names = "--out", required = true, paramLabel = "DIR", description = "Keep it: it holds the secrets.")
    private Path out;

    @Mixin
    private final ClusterShape shape = new ClusterShape();

    @Mixin
    private final ArchiveOptions archive = new ArchiveOptions();

    @Option(names = "--port", paramLabel = "P", description = "The first port on each host. Default: 7400.")
    private @Nullable Integer port;

    @Option(names = "--data-dir", paramLabel = "DIR", description = "On each host. Default: /var/lib/tollgate.")
    private @Nullable String dataDir;

    @Option(
            names = "--join",
            paramLabel = "FILE",
            description = "What 'cell add --out' wrote. Seats that cell's replicas.")
    private @Nullable Path join;

    @Override
    public Integer call() throws IOException, GeneralSecurityException {
        Kit.write(
                out,
                new Kit.Order(
                        Documents.read(topology, Topology.class),
                        Documents.read(hosts, Hosts.class),
                        new Founding(shape.cells, shape.replicas, shape.replicaSites(), shape.resilience()),
                        shape.workers,
                        port,
                        dataDir,
                        shape.exposure()),
                join == null ? null : Documents.read(join, TopologyView.class),
                this::askTopology,
                // The operator's own keys must not be copied to every host unasked.
                archive.choice(Map.of()),
                this::print);
        return 0;
    }

    private Optional<TopologyView> askTopology(List<URI> agents) throws IOException {
        ClientOptions options = ClientOptions.of(agents)
                .withAuthority(out.resolve("authority.pem"))
                .withTokenFile(out.resolve("operator.token"))
                .withPatience(PATIENCE);
        try (TollgateClient client = TollgateClient.connect(options)) {
            return client.topology()
                    .handle((view, fault) -> {
                        if (fault != null) {
                            System.err.println("The cluster did not say which cells are fenced: " + fault.getMessage());
                        }
                        return Optional.ofNullable(view);
                    })
                    .join();
        }
    }

    private void print(Kit.Changes changes) {
        changes.toStop().forEach(seat -> System.out.println("stop  " + seat.host() + " " + seat.name()));
        changes.changedHosts()
                .forEach(host -> System.out.println(
                        "copy  " + host + " " + out.resolve("hosts").resolve(host)));
        changes.founders().forEach(seat -> System.out.println("found " + seat.host() + " " + Kit.ticket(out, seat)));
        changes.toStart().stream()
                .filter(seat -> seat.member().replica() && changes.dataDir() != null)
                .map(Seat::host)
                .distinct()
                .forEach(host -> System.out.println("mkdir " + host + " " + changes.dataDir()));
        changes.toStart().forEach(seat -> System.out.println("start " + seat.host() + " " + seat.name()));
        printRestarts(changes.toRestart());
        if (System.out.checkError()) {
            throw new UncheckedIOException(new IOException("The steps could not be written. Run it again."));
        }
        System.err.println(out + " is up to date. " + changes.changedHosts().size() + " hosts have new files.");
        for (Seat seat : changes.stillToMove()) {
            System.err.println(
                    seat.name() + " stays at " + seat.member().site() + " for now, since it may vote and only a"
                            + " minority can move at a time. Run this again once the cell's replicas are ready.");
        }
        if (Files.exists(out.resolve(Revocations.FILE))) {
            System.err.println("Each client needs " + out.resolve(Revocations.FILE) + " beside its authority.pem.");
        }
    }

    /** One replica at a time. None gets ready alone, so those that are stopped, as for a move of the archive, start first. */
    private static void printRestarts(List<Seat> seats) {
        seats.stream()
                .filter(seat -> seat.member().replica())
                .forEach(seat -> System.out.println("start " + seat.host() + " " + seat.name()));
        for (Seat seat : seats) {
            System.out.println("stop  " + seat.host() + " " + seat.name());
            System.out.println("start " + seat.host() + " " + seat.name());
            if (seat.member().replica()) {
                System.out.println("await " + seat.host() + " " + seat.name());
            }
        }
    }
}
