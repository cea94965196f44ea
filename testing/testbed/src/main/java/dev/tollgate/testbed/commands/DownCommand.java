package dev.tollgate.testbed.commands;

import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "down", description = "Stops every process of a local cluster, and keeps its data.")
final class DownCommand implements Callable<Integer> {
    @Mixin
    private final ClusterDir dir = new ClusterDir();

    @Override
    public Integer call() throws IOException, InterruptedException {
        System.out.println("Stopped " + dir.open().down() + " processes");
        return 0;
    }
}
