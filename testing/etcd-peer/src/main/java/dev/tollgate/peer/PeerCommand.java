package dev.tollgate.peer;

import dev.tollgate.analysis.workload.Estates;
import dev.tollgate.deploy.Folders;
import dev.tollgate.peer.rig.PeerCluster;
import dev.tollgate.peer.rig.PeerTuning;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "testing/etcd-peer/run",
        description = "Starts the peer on the built-in 12 sites, runs a command against it, and stops it.",
        mixinStandardHelpOptions = true,
        showDefaultValues = true)
public final class PeerCommand implements Callable<Integer> {
    @Mixin
    private final PeerTuning tuning = new PeerTuning();

    @Parameters(arity = "1..*", paramLabel = "COMMAND", description = "It gets --dir DIR as its last arguments.")
    List<String> command = List.of();

    public static void main(String[] args) {
        System.exit(new CommandLine(new PeerCommand()).execute(args));
    }

    /** The folder is kept if the peer does not start. */
    @Override
    public Integer call() throws IOException, InterruptedException {
        Path dir = Files.createTempDirectory("tollgate-peer");
        List<String> arguments = new ArrayList<>(command);
        arguments.addAll(List.of("--dir", dir.toString()));
        int status;
        try (PeerCluster peer = new PeerCluster(dir, Estates.builtIn(), tuning)) {
            peer.start();
            status = new ProcessBuilder(arguments).inheritIO().start().waitFor();
            peer.totals().forEach(System.err::println);
        }
        Folders.delete(dir);
        return status;
    }
}
