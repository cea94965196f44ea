package dev.tollgate.testbed.faults;

import dev.tollgate.deploy.ClusterFile.Node;
import dev.tollgate.deploy.Folders;
import dev.tollgate.testbed.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.Stream;

/** Copies replicas' folders, and damages those of stopped replicas. */
final class Disks {
    /** What a replica finds when it comes back. */
    enum Damage {
        OLD,
        EMPTY,
        /** The log ends in the middle of a record, some acknowledged records too early. */
        TORN
    }

    private static final int MOST_BYTES_TORN = 20_000;

    private final LocalCluster cluster;
    private final Random random;

    Disks(LocalCluster cluster, Random random) {
        this.cluster = cluster;
        this.random = random;
    }

    /** As a snapshot of its volume would. This is the copy that {@link Damage#OLD} puts back. */
    void backUp(Node replica) throws IOException, InterruptedException {
        cluster.pause(replica.name());
        try {
            copy(Path.of(replica.dataDir()), backup(replica));
            // A seal would expose a copy of the files, though not a snapshot. An earlier release's folder, which
            // lacks these, is sealed as it is found.
            Files.deleteIfExists(backup(replica).resolve("founding.json"));
            Files.deleteIfExists(backup(replica).resolve("seal"));
        } finally {
            cluster.resume(replica.name());
        }
    }

    /** Puts the backup in place, and keeps what was there as the backup. */
    void swapWithBackup(Node replica) throws IOException {
        Path data = Path.of(replica.dataDir());
        Path aside = Files.move(data, backup(replica).resolveSibling("aside"));
        Files.move(backup(replica), data);
        Files.move(aside, backup(replica));
    }

    void damage(Node replica, Damage damage) throws IOException {
        Path data = Path.of(replica.dataDir());
        switch (damage) {
            case OLD -> copy(backup(replica), data);
            case EMPTY -> Folders.delete(data);
            case TORN -> tear(data);
        }
    }

    private void tear(Path data) throws IOException {
        try (Stream<Path> files = Files.walk(data)) {
            for (Path segment : files.filter(
                            file -> String.valueOf(file.getFileName()).startsWith("log_inprogress"))
                    .toList()) {
                byte[] bytes = Files.readAllBytes(segment);
                int written = written(bytes);
                Arrays.fill(bytes, Math.max(0, written - 1 - random.nextInt(MOST_BYTES_TORN)), written, (byte) 0);
                Files.write(segment, bytes);
            }
        }
    }

    /** The length without the zeros that a log's file is padded with. */
    static int written(byte[] file) {
        int written = file.length;
        while (written > 0 && file[written - 1] == 0) {
            written--;
        }
        return written;
    }

    private Path backup(Node replica) {
        return cluster.dir().resolve("backups").resolve(replica.name());
    }

    private static void copy(Path from, Path to) throws IOException {
        Folders.delete(to);
        Files.createDirectories(to.resolve("..").normalize());
        try (Stream<Path> tree = Files.walk(from)) {
            for (Path path : tree.toList()) {
                Files.copy(path, to.resolve(from.relativize(path)));
            }
        }
    }
}
