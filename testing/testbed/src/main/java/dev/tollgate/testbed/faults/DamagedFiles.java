package dev.tollgate.testbed.faults;

import dev.tollgate.client.BlockingClient;
import dev.tollgate.deploy.ClusterFile.Node;
import dev.tollgate.model.Cell;
import dev.tollgate.testbed.cluster.Poll;
import dev.tollgate.testbed.faults.Saboteur.Fault;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A script in which a replica starts with one wrong bit in a file, and must be rid of it without help. */
final class DamagedFiles {
    private static final String LOG = "log_inprogress_.*";
    private static final List<String> KINDS = List.of(
            "ledger\\.smile", "checksums\\.smile", "history\\.smile", "open-segment", ".*\\.ids", ".*\\.events", LOG);

    /** A file, and what it held up to the end of its damaged byte. */
    private record Flip(Path file, byte[] start) {
        boolean isGone() throws IOException {
            try {
                return !Arrays.equals(Arrays.copyOf(Files.readAllBytes(file), start.length), start);
            } catch (NoSuchFileException removed) {
                return true;
            }
        }
    }

    private DamagedFiles() {}

    static void play(Stage stage) throws IOException, InterruptedException {
        Cell cell = stage.any(stage.estate.cells());
        Steps steps = new Steps(stage);
        for (String kind : KINDS) {
            Node leader = stage.leader(cell);
            Poll.await(Stage.EVENTUALLY, () -> {
                fillLog(stage, steps, cell);
                return hasCheckpoint(leader) && has(leader, kind);
            });
            Fault killed = stage.saboteur.kill(List.of(leader));
            Flip flip = flip(stage, leader, kind);
            killed.repair();
            boolean gone = Poll.until(Stage.EVENTUALLY, () -> {
                // A read that meets a damaged table ends the replica, and its supervisor starts it again.
                if (!stage.cluster.running(leader.name())) {
                    stage.cluster.restart(leader.name());
                }
                return flip.isGone();
            });
            stage.verdict.require(gone, "the damage in " + flip.file().getFileName() + " is repaired");
            stage.settle();
            stage.pass(3);
        }
        DiskLosses.forgetfulMajority(stage, cell, replica -> {
            Fault killed = stage.saboteur.kill(List.of(replica));
            flip(stage, replica, LOG);
            return killed;
        });
    }

    /** A checkpoint is due only after 32 MiB of log, so this adds about one of queries that cannot fit. */
    private static void fillLog(Stage stage, Steps steps, Cell cell) {
        String site = cell.sites().get(0);
        Map<String, String> labels = IntStream.range(0, 60)
                .boxed()
                .collect(Collectors.toMap(number -> "label" + number, number -> "x".repeat(1000)));
        Stream.generate(() -> stage.crowd.reserve(steps.cores(site, site, 1e6).withLabels(labels)))
                .limit(16)
                .toList()
                .forEach(BlockingClient::await);
    }

    private static boolean hasCheckpoint(Node replica) throws IOException {
        return has(replica, "sm/\\d+_\\d+");
    }

    private static boolean has(Node replica, String kind) throws IOException {
        try (Stream<Path> found = Files.find(
                Path.of(replica.dataDir(), "raft"),
                4,
                (path, unused) -> path.toString().matches(".*/" + kind))) {
            return found.findAny().isPresent();
        } catch (UncheckedIOException changedMeanwhile) {
            return false;
        }
    }

    /** Damages the newest file of that kind. The bit is in its second quarter, clear of headers and footers. */
    private static Flip flip(Stage stage, Node replica, String kind) throws IOException {
        Path file;
        try (Stream<Path> files = Files.walk(Path.of(replica.dataDir(), "raft"))) {
            file = files.filter(one -> String.valueOf(one.getFileName()).matches(kind))
                    .max(Comparator.comparingLong(one -> one.toFile().lastModified()))
                    .orElseThrow(() -> new IOException(replica.name() + " has no file like " + kind));
        }
        byte[] bytes = Files.readAllBytes(file);
        int quarter = Disks.written(bytes) / 4;
        int at = quarter + stage.random.nextInt(quarter);
        bytes[at] ^= (byte) (1 << stage.random.nextInt(8));
        Files.write(file, bytes);
        stage.verdict.note("a bit flips in byte %,d of %s at %s".formatted(at, file.getFileName(), replica.name()));
        return new Flip(file, Arrays.copyOf(bytes, at + 1));
    }
}
