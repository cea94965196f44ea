package dev.tollgate.testbed.commands;

import dev.tollgate.testbed.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The option that names a local cluster. */
@SuppressWarnings("NullAway.Init")
final class ClusterDir {
    @Option(
            names = "--dir",
            required = true,
            paramLabel = "DIR",
            scope = ScopeType.INHERIT,
            description = "The cluster's folder.")
    Path path;

    LocalCluster open() throws IOException {
        return LocalCluster.open(path);
    }
}
