package dev.tollgate.console;

import dev.tollgate.model.TopologyView;
import dev.tollgate.transport.NodeConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ServiceLoader;
import java.util.function.Consumer;

/**
 * All that the tollgate command needs of testing/, which it must not import: the testbed's own commands, and the steps that an
 * operator's command also takes if {@code --dir} names a local cluster.
 */
public interface Testbed {
    static Testbed load() {
        return ServiceLoader.load(Testbed.class)
                .findFirst()
                .orElseThrow(
                        () -> new IllegalStateException(
                                "The testbed's jar is missing from the folder of tollgate.jar. Unpack or build the release again."));
    }

    /** The picocli class of that subcommand. */
    Class<?> command(String name);

    /** False for the folder of a deployment on real machines. */
    boolean hasClusterIn(Path dir);

    NodeConfig anyReplicaConfig(Path dir) throws IOException;

    /** Founds and starts the replicas of a cell that has just been added or restored. */
    void startNewCell(Path dir, TopologyView founding, Consumer<String> progress)
            throws IOException, InterruptedException;

    /** So that the cell's replicas are never started again. */
    void noteFenced(Path dir, String cell) throws IOException, InterruptedException;
}
