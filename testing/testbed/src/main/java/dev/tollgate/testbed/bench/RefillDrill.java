package dev.tollgate.testbed.bench;

import dev.tollgate.deploy.ClusterFile;
import dev.tollgate.deploy.Folders;
import dev.tollgate.replica.store.Backup;
import dev.tollgate.replica.store.Checkpoint;
import dev.tollgate.replica.store.Checkpoints;
import dev.tollgate.replica.store.DataFolder;
import dev.tollgate.testbed.cluster.LocalCluster;
import dev.tollgate.testbed.cluster.Poll;
import dev.tollgate.testbed.wan.Cuts;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Refills an emptied follower through two cuts and a crash, backs it up, and restores it, while its cell has a long history. */
final class RefillDrill {
    private static final Duration LIMIT = Duration.ofMinutes(30);

    /** Longer than any timeout of the transfer. */
    private static final long LONG_CUT_MS = 22_000;

    /** What is on the wire at a cut is sent twice, and Raft's own traffic shares the links. */
    private static final double MOST_SENT_PER_BYTE = 1.25;

    final Map<String, Double> figures = new LinkedHashMap<>();
    final List<String> faults = new ArrayList<>();

    private final LocalCluster cluster;
    private final Consumer<String> progress;
    private final ClusterFile.Node follower;
    private final DataFolder data;
    private final double historyBytes;

    RefillDrill(LocalCluster cluster, double historyBytes, Consumer<String> progress) throws IOException {
        this.cluster = cluster;
        this.historyBytes = historyBytes;
        this.progress = progress;
        follower = Restarts.replicas(cluster).get(1);
        data = DataFolder.existing(Path.of(follower.dataDir()));
    }

    void run() throws IOException, InterruptedException {
        figures.put("history_gb", historyBytes / 1e9);
        refill();
        backUpAndRestore();
        if (!allReplicasRun()) {
            faults.add("a replica has stopped");
        }
    }

    private void refill() throws IOException, InterruptedException {
        progress.accept("Emptying " + follower.name() + "...");
        cluster.kill(follower.name());
        Folders.delete(data.root());
        long sentBefore = bytesDeliveredToFollower();
        Stopwatch watch = new Stopwatch();
        cluster.restart(follower.name());
        cutAt(0.3, sentBefore);
        cluster.kill(follower.name());
        cluster.restart(follower.name());
        cluster.wan().heal();
        cutAt(0.6, sentBefore);
        Thread.sleep(LONG_CUT_MS);
        cluster.wan().heal();
        await("install the history", this::hasHistory);
        cluster.awaitReady(List.of(follower));
        figures.put("refill_s", watch.seconds());
        double sentPerByte = (bytesDeliveredToFollower() - sentBefore) / historyBytes;
        figures.put("sent_per_byte", sentPerByte);
        if (sentPerByte > MOST_SENT_PER_BYTE) {
            faults.add("the copy did not resume");
        }
        await("free its disk", () -> !Files.exists(data.incoming()));
        figures.put("disk_per_byte", bytesOnDisk(data.root()) / historyBytes);
    }

    private void cutAt(double share, long sentBefore) throws IOException, InterruptedException {
        await(
                "copy " + share + " of the history",
                () -> bytesDeliveredToFollower() - sentBefore > share * historyBytes);
        progress.accept("Cutting off " + follower.site() + "...");
        cluster.wan().cut(Cuts.ofSites(follower.site()));
    }

    private void backUpAndRestore() throws IOException, InterruptedException {
        progress.accept("Backing up " + follower.name() + "...");
        Path backup = cluster.dir().resolve("backup");
        Stopwatch backingUp = new Stopwatch();
        Backup.take(data, backup);
        figures.put("backup_s", backingUp.seconds());

        cluster.kill(follower.name());
        Folders.delete(data.root());
        Files.move(backup, data.root());
        Stopwatch restoring = new Stopwatch();
        cluster.restart(follower.name());
        cluster.awaitReady(List.of(follower));
        figures.put("restore_s", restoring.seconds());
    }

    private boolean hasHistory() {
        try {
            Checkpoint latest = new Checkpoints(data).latest();
            return latest != null;
        } catch (IOException moving) {
            return false;
        }
    }

    private void await(String what, Poll.Condition condition) throws IOException, InterruptedException {
        if (!Poll.until(LIMIT, () -> condition.holds() || !allReplicasRun()) || !allReplicasRun()) {
            throw new IOException(follower.name() + " did not " + what + ", or a replica has stopped.");
        }
    }

    private boolean allReplicasRun() throws IOException {
        for (ClusterFile.Node replica : Restarts.replicas(cluster)) {
            if (!cluster.running(replica.name())) {
                return false;
            }
        }
        return true;
    }

    private long bytesDeliveredToFollower() throws IOException, InterruptedException {
        return cluster.wan().traffic().stream()
                .filter(link -> link.name().endsWith(">" + follower.site()))
                .mapToLong(link -> link.controlBytes() + link.bulkBytes())
                .sum();
    }

    /** Hard links count once. */
    private static long bytesOnDisk(Path folder) throws IOException {
        Map<Object, Long> sizes = new LinkedHashMap<>();
        try (Stream<Path> files = Files.walk(folder)) {
            for (Path file : files.toList()) {
                if (file.toFile().isFile()) {
                    sizes.put(Files.getAttribute(file, "fileKey"), file.toFile().length());
                }
            }
        } catch (UncheckedIOException | NoSuchFileException moved) {
            return bytesOnDisk(folder);
        }
        return sizes.values().stream().mapToLong(Long::longValue).sum();
    }
}
