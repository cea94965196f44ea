package dev.tollgate.cli;

import dev.tollgate.analysis.querylog.CatalogFile;
import dev.tollgate.analysis.querylog.Spelling;
import dev.tollgate.formats.Documents;
import dev.tollgate.model.Catalog;
import dev.tollgate.trino.ClusterRules;
import dev.tollgate.trino.RouterConfig;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "trino-rules",
        description =
                "Writes the access control by which each Trino cluster keeps to allowed_sites. See docs/trino-residency.md.")
@SuppressWarnings("NullAway.Init")
final class TrinoRulesCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec;

    @Option(names = "--config", required = true, paramLabel = "FILE", description = "The router's configuration.")
    Path file;

    @Option(names = "--out", required = true, paramLabel = "DIR", description = "Gets a folder for each cluster.")
    Path out;

    @Override
    public Integer call() throws IOException {
        RouterConfig config = Documents.read(file, RouterConfig.class);
        Catalog catalog = CatalogFile.read(file.resolveSibling(config.catalog()), Spelling.LEARNED);
        String digest = ClusterRules.write(config, catalog, out);
        PrintWriter printer = spec.commandLine().getOut();
        printer.println("Wrote rules with the digest " + digest + ".");
        for (RouterConfig.Cluster cluster : config.clusters()) {
            printer.println(
                    "Copy what is in " + out.resolve(cluster.site()) + " into Trino's folder at " + cluster.url());
        }
        return 0;
    }
}
