package dev.tollgate.testbed.faults;

import dev.tollgate.deploy.ClusterFile.Node;
import dev.tollgate.testbed.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

/** Gives each node a clock of its own, through libfaketime, so that the product needs no hook for it. */
public final class Clocks {
    /** Which of a node's clocks are false. */
    public enum Mode {
        TRUE,
        /** The date, which may be set at any time. */
        WALL,
        /** The monotonic clock as well. Its rate is set before the node starts. */
        ALL
    }

    private static final String LIBRARY = "faketime/libfaketimeMT.so.1";

    private final Path folder;

    Clocks(LocalCluster cluster) {
        folder = cluster.dir().resolve("clocks");
    }

    /** Sets the node's clock, and returns the variables that make its process read it. */
    Map<String, String> install(Node node, Mode mode, long offsetS, double rate) throws IOException {
        write(node, mode == Mode.ALL ? String.format(Locale.ROOT, "%+d x%.4f", offsetS, rate) : offset(offsetS));
        return Map.of(
                "LD_PRELOAD",
                library().toString(),
                "FAKETIME_TIMESTAMP_FILE",
                folder.resolve(node.name()).toString(),
                "FAKETIME_CACHE_DURATION",
                "1",
                "FAKETIME_DONT_FAKE_MONOTONIC",
                mode == Mode.WALL ? "1" : "0",
                // Set the other way, a JVM's timed waits return at once, or never.
                "FAKETIME_FORCE_MONOTONIC_FIX",
                mode == Mode.WALL ? "0" : "1");
    }

    /** Within a second, the node's date is this far from the true one. */
    void jump(Node node, long offsetS) throws IOException {
        write(node, offset(offsetS));
    }

    private static String offset(long seconds) {
        return String.format(Locale.ROOT, "%+d", seconds);
    }

    private void write(Node node, String setting) throws IOException {
        Path draft = Files.writeString(Files.createDirectories(folder).resolve("draft"), setting + "\n");
        Files.move(draft, folder.resolve(node.name()), StandardCopyOption.ATOMIC_MOVE);
    }

    private static Path library() throws IOException {
        Path libraries = Path.of("/usr/lib");
        try (Stream<Path> folders = Files.list(libraries)) {
            return Stream.concat(Stream.of(libraries), folders)
                    .map(folder -> folder.resolve(LIBRARY))
                    .filter(Files::exists)
                    .findFirst()
                    .orElseThrow(() -> new IOException("false clocks need libfaketime. Install the package faketime."));
        }
    }
}
