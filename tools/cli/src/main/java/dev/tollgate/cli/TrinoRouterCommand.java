package dev.tollgate.cli;

import dev.tollgate.analysis.querylog.CatalogFile;
import dev.tollgate.analysis.querylog.Spelling;
import dev.tollgate.client.TollgateClient;
import dev.tollgate.console.ClusterAccess;
import dev.tollgate.formats.Documents;
import dev.tollgate.model.Catalog;
import dev.tollgate.transport.Watched;
import dev.tollgate.trino.RouterConfig;
import dev.tollgate.trino.RouterServer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "trino-router", description = "Admits and routes Trino Gateway's queries. See docs/trino.md.")
final class TrinoRouterCommand implements Callable<Integer> {
    @Option(names = "--config", required = true, paramLabel = "FILE", description = "The router's configuration.")
    Path file = Path.of("");

    /** An analyst waits this long to hear that Tollgate is down. It outlasts an election. */
    @Mixin
    ClusterAccess cluster = new ClusterAccess(10);

    @Override
    public Integer call() throws IOException, InterruptedException {
        FatalErrors.exitOnAny();
        RouterConfig config = Documents.read(file, RouterConfig.class);
        Path folder = file.toAbsolutePath().resolveSibling("");
        Path catalogFile = folder.resolve(config.catalog());
        try (Watched<Catalog> catalog =
                        new Watched<>(List.of(catalogFile), () -> CatalogFile.read(catalogFile, Spelling.LEARNED));
                TollgateClient client = TollgateClient.connect(cluster.options());
                RouterServer unused = RouterServer.start(
                        config, folder, catalog::get, client, cluster.options().patience())) {
            Thread.currentThread().join();
        }
        return 0;
    }
}
