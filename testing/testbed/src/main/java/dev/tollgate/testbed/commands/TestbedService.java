package dev.tollgate.testbed.commands;

import dev.tollgate.console.Testbed;
import dev.tollgate.model.TopologyView;
import dev.tollgate.testbed.cluster.LocalCluster;
import dev.tollgate.transport.NodeConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Consumer;

/** Listed in META-INF/services, where {@link Testbed#load} finds it. */
public final class TestbedService implements Testbed {
    @Override
    public Class<?> command(String name) {
        return switch (name) {
            case "demo" -> DemoCommand.class;
            case "up" -> UpCommand.class;
            case "down" -> DownCommand.class;
            case "restart" -> RestartCommand.class;
            case "wan" -> WanCommand.class;
            case "emulator" -> EmulatorCommand.class;
            case "simulate" -> SimulateCommand.class;
            case "load" -> LoadCommand.class;
            case "bench" -> BenchCommand.class;
            case "faults" -> FaultsCommand.class;
            default -> throw new IllegalArgumentException("The testbed has no command " + name);
        };
    }

    @Override
    public boolean hasClusterIn(Path dir) {
        return LocalCluster.livesIn(dir);
    }

    @Override
    public NodeConfig anyReplicaConfig(Path dir) throws IOException {
        return LocalCluster.open(dir).anyReplicaConfig();
    }

    @Override
    public void startNewCell(Path dir, TopologyView founding, Consumer<String> progress)
            throws IOException, InterruptedException {
        LocalCluster running = LocalCluster.open(dir);
        running.join(founding);
        running.start(progress);
    }

    @Override
    public void noteFenced(Path dir, String cell) throws IOException, InterruptedException {
        LocalCluster.open(dir).noteFenced(cell);
    }
}
