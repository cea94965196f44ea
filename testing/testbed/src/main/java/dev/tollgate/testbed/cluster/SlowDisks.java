package dev.tollgate.testbed.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.tollgate.deploy.ClusterFile.Node;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Map;

/** Slows replicas' syncs through a preloaded library, so that the product needs no hook for it. It needs Linux and gcc. */
public final class SlowDisks {
    /** A sync at 20 operations a second, on a journalling file system that needs eight for it. */
    public static final Duration TWENTY_OPERATIONS_A_SECOND = Duration.ofMillis(400);

    public static final Duration HUNG = Duration.ofDays(1);

    private final LocalCluster cluster;
    private final Path folder;

    public SlowDisks(LocalCluster cluster) {
        this.cluster = cluster;
        folder = cluster.dir().resolve("slow-disks");
    }

    /** Before the replicas start. Their disks keep their speed until they are slowed. */
    public void install() throws IOException, InterruptedException {
        Path library = build();
        for (Node node : cluster.nodes().serving()) {
            if (node.role().equals("replica")) {
                String setting = folder.resolve(node.name()).toString();
                cluster.setEnvironment(node.name(), Map.of("LD_PRELOAD", library.toString(), "SLOW_DISK", setting));
            }
        }
    }

    public void slow(String replica, Duration sync) throws IOException {
        Path draft = Files.writeString(folder.resolve("draft"), sync.toMillis() + "\n");
        Files.move(draft, folder.resolve(replica), StandardCopyOption.ATOMIC_MOVE);
    }

    public void repair(String replica) throws IOException {
        Files.delete(folder.resolve(replica));
    }

    private Path build() throws IOException, InterruptedException {
        Path source = Files.createDirectories(folder).resolve("slow_disk.c");
        Path library = folder.resolve("slow_disk.so");
        try (InputStream text = requireNonNull(SlowDisks.class.getResourceAsStream("slow_disk.c"))) {
            Files.write(source, text.readAllBytes());
        }
        Process gcc;
        try {
            gcc = new ProcessBuilder("gcc", "-shared", "-fPIC", "-o", library.toString(), source.toString(), "-ldl")
                    .redirectErrorStream(true)
                    .start();
        } catch (IOException missing) {
            throw new IOException("slow disks need a C compiler. Install the package gcc.", missing);
        }
        String complaints = new String(gcc.getInputStream().readAllBytes(), UTF_8);
        if (gcc.waitFor() != 0) {
            throw new IOException("gcc could not build " + source + ": " + complaints);
        }
        return library;
    }
}
