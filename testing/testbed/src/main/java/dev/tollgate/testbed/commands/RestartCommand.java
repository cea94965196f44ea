package dev.tollgate.testbed.commands;

import dev.tollgate.testbed.cluster.LocalCluster;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "restart", description = "Starts a stopped node at its old address, without waiting for its cell.")
final class RestartCommand implements Callable<Integer> {
    @Mixin
    private final ClusterDir dir = new ClusterDir();

    @Parameters(paramLabel = "NODE", arity = "1..*", description = "A name from DIR/cluster.json.")
    private String[] nodes = {};

    @Override
    public Integer call() throws IOException, InterruptedException {
        LocalCluster cluster = dir.open();
        cluster.restart(nodes);
        for (String node : nodes) {
            System.out.println(
                    node + " runs as process " + cluster.nodes().node(node).pid());
        }
        return 0;
    }
}
