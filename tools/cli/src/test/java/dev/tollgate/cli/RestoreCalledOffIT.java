package dev.tollgate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.deploy.ClusterFile.Node;
import dev.tollgate.deploy.layout.ArchiveChoice;
import dev.tollgate.model.Link;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import dev.tollgate.objects.ObjectInfo;
import dev.tollgate.objects.ObjectStore;
import dev.tollgate.ports.Ports;
import dev.tollgate.testbed.cluster.Lifetime;
import dev.tollgate.testbed.cluster.LocalCluster;
import dev.tollgate.testbed.cluster.Options;
import dev.tollgate.testbed.cluster.Poll;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Two cells lose their power, and no restore of them comes to its fence. The grace is a day, so no wait ends. */
@Timeout(900)
class RestoreCalledOffIT {
    private static final Duration PATIENCE = Duration.ofMinutes(3);
    private static final Topology TWO_REGIONS = new Topology(
            List.of(new Site("a", "eu", 10, 10), new Site("b", "us", 10, 10)),
            List.of(new Link("a", "b", 10, 0.02, 10)));

    @TempDir
    Path folder;

    @Test
    void aRestoreThatIsRefusedOrCalledOffLeavesNoMark() throws Exception {
        Path archive = folder.resolve("archive");
        Options options = Options.of(TWO_REGIONS).withCells(2).withReplicas(3).withWan(false);
        try (LocalCluster cluster = LocalCluster.prepare(folder.resolve("cluster"), options, Lifetime.ATTACHED)) {
            cluster.useArchive(new ArchiveChoice("file://" + archive, null, null));
            cluster.start(line -> {});
            Poll.await(PATIENCE, () -> cellsWith(".events") == 2 && cellsWith("/readers/") == 2);
            cluster.killAll();

            Path copy = folder.resolve("copy");
            new Launch(folder, Stream.of("cp", "-a", archive, copy)).expect(0);
            assertThat(restore("--archive=file://" + copy, "--accept-data-loss").expect(2))
                    .contains("eu may run on", "a copy", "--stopped-for-good eu");
            assertThat(restore("--archive=file://" + copy, "--stopped-for-good=eu,us")
                            .expect(0))
                    .contains("Nothing was changed");

            Path ofUs = archive.resolve(cluster.charter().clusterId() + "/us");
            Files.move(ofUs, folder.resolve("away"));
            assertThat(restore("--accept-data-loss").expect(2)).contains("us may run on", "no archive");
            assertThat(restore("--stopped-for-good=us").expect(0)).contains("since eu may still run");
            Files.move(folder.resolve("away"), ofUs);
            assertThat(cellsWith("/withheld")).isZero();

            try (Launch interrupted = onceItWaits(restore("--accept-data-loss"))) {
                interrupted.process.destroy();
                interrupted.process.waitFor();
                assertThat(cellsWith("/withheld")).isZero();
            }

            // No node answers at the start, and only one cell comes back.
            String[] europe = cluster.nodes().nodes().stream()
                    .filter(node -> node.role().equals("replica")
                            ? node.cell().equals("eu")
                            : node.site().equals("a"))
                    .map(Node::name)
                    .toArray(String[]::new);
            try (Launch asking = onceItWaits(restore("--accept-data-loss"))) {
                cluster.restart(europe);
                assertThat(asking.expect(2)).contains("still answer");
                assertThat(cellsWith("/withheld")).isZero();
            }

            cluster.killAll();
            try (Launch outOfReach = onceItWaits(Launch.tollgate(
                    folder,
                    "cell",
                    "restore",
                    "eu",
                    "--all-cells-lost",
                    "--patience=0",
                    "--accept-data-loss",
                    "--url=http://" + Ports.HOST + ":" + Ports.free(),
                    "--cluster-id=" + cluster.charter().clusterId(),
                    "--archive=file://" + archive,
                    "--out=join.json"))) {
                cluster.restart(europe);
                assertThat(outOfReach.expect(2)).contains("eu", "elected a leader");
                assertThat(cellsWith("/withheld")).isZero();
            }
        }
    }

    private Launch onceItWaits(Launch restore) throws IOException, InterruptedException {
        Poll.await(PATIENCE, () -> cellsWith("/withheld") == 2 || !restore.process.isAlive());
        assertThat(restore.process.isAlive()).as(restore.output()).isTrue();
        return restore;
    }

    private Launch restore(String... arguments) throws IOException {
        Stream<String> command = Stream.of("cell", "restore", "eu", "--all-cells-lost", "--patience=0");
        return Launch.onCluster(
                folder, Stream.concat(command, Stream.of(arguments)).toArray());
    }

    private long cellsWith(String partOfKey) throws IOException {
        try (ObjectStore store = ObjectStore.open("file://" + folder.resolve("archive"), null)) {
            return store.listAll("").stream()
                    .map(ObjectInfo::key)
                    .filter(key -> key.contains(partOfKey))
                    .map(key -> key.split("/", -1)[1])
                    .distinct()
                    .count();
        }
    }
}
