package dev.tollgate.testbed.faults;

import static java.util.Objects.requireNonNull;

import dev.tollgate.deploy.ClusterFile.Node;
import dev.tollgate.testbed.faults.Saboteur.Fault;
import java.io.IOException;
import java.io.InputStream;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** Slows or fills a replica's disk, or starves its process, from outside, so that the product needs no hook for it. */
final class SickMachines {
    /** The reads are timers that start no process. They also see the input end, even if this JVM is killed. */
    private static final String STARVER = """
            lasts() { read -r -t "$1"; [ $? -gt 128 ]; }
            while kill -STOP "$0" && lasts 0.095 && kill -CONT "$0" && lasts 0.005; do :; done
            kill -CONT "$0"
            """;

    private final Stage stage;

    private SickMachines(Stage stage) {
        this.stage = stage;
    }

    /** Restarts the replicas in turn, with a library that stands between each and its disk. */
    static SickMachines install(Stage stage, List<Node> replicas) throws IOException, InterruptedException {
        SickMachines machines = new SickMachines(stage);
        Path library = machines.build();
        for (Node replica : replicas) {
            stage.cluster.setEnvironment(
                    replica.name(),
                    Map.of(
                            "LD_PRELOAD", library.toString(),
                            "DISK_SLOW", machines.flag(replica, "slow").toString(),
                            "DISK_FULL", machines.flag(replica, "full").toString()));
            stage.endure(stage.saboteur.kill(List.of(replica)), 0);
        }
        return machines;
    }

    Fault slowDisk(Node replica) throws IOException {
        return raise(replica, "slow");
    }

    Fault fillDisk(Node replica) throws IOException {
        return raise(replica, "full");
    }

    /** Lets the process run for 5 ms in every 100. A cgroup's quota would do that too, but needs root. */
    Fault starve(Node replica) throws IOException {
        long pid = stage.cluster.nodes().node(replica.name()).pid();
        Process shell = new ProcessBuilder("bash", "-c", STARVER, Long.toString(pid))
                .redirectOutput(Redirect.DISCARD)
                .redirectError(Redirect.DISCARD)
                .start();
        return stage.saboteur.inForce("starve " + replica.name(), () -> {
            shell.getOutputStream().close();
            shell.waitFor();
        });
    }

    private Fault raise(Node replica, String state) throws IOException {
        Path flag = Files.createFile(flag(replica, state));
        return stage.saboteur.inForce("the disk of " + replica.name() + " is " + state, () -> Files.delete(flag));
    }

    private Path flag(Node replica, String state) {
        return stage.cluster.dir().resolve(replica.name() + "." + state);
    }

    private Path build() throws IOException, InterruptedException {
        Path source = stage.cluster.dir().resolve("sick_disk.c");
        Path library = source.resolveSibling("sick_disk.so");
        try (InputStream text = requireNonNull(SickMachines.class.getResourceAsStream("sick_disk.c"))) {
            Files.copy(text, source);
        }
        Process gcc = new ProcessBuilder("gcc", "-shared", "-fPIC", "-o", library.toString(), source.toString(), "-ldl")
                .redirectError(Redirect.INHERIT)
                .start();
        if (gcc.waitFor() != 0) {
            throw new IOException("gcc could not build " + source);
        }
        return library;
    }
}
