package dev.tollgate.cli;

import dev.tollgate.console.ClientCommand;
import dev.tollgate.console.ClusterAccess;
import dev.tollgate.console.Testbed;
import dev.tollgate.formats.Documents;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.TopologyView;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How a new cell's replicas come to run: at once in a local cluster, and otherwise from a file for {@code configure}. */
final class NewReplicas {
    @Option(names = "--out", paramLabel = "FILE", description = "Where to write what 'configure --join' needs.")
    @Nullable
    Path file;

    /** Call it before anything is changed. */
    void check(ClusterAccess cluster) {
        if (file == null && localFolder(cluster) == null) {
            throw new InvalidInputException("--out", "is required. The new cell's replicas are founded on that file.");
        }
    }

    void found(String cell, TopologyView founding, ClientCommand command) throws IOException, InterruptedException {
        if (file != null) {
            Documents.replace(file, founding);
            command.out().line("To start its replicas, run 'configure --join " + file + "', and take the steps.");
        }
        Path dir = localFolder(command.cluster);
        if (dir != null) {
            Testbed.load().startNewCell(dir, founding, command.err()::line);
            command.out().line(cell + " is up.");
        }
    }

    static @Nullable Path localFolder(ClusterAccess cluster) {
        return cluster.dir != null && Testbed.load().hasClusterIn(cluster.dir) ? cluster.dir : null;
    }
}
