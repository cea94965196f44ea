package dev.tollgate.replica;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.formats.Json;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.FeatureLevel;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.model.Topology;
import dev.tollgate.replica.store.Backup;
import dev.tollgate.replica.store.DataFolder;
import dev.tollgate.replica.store.Founding;
import dev.tollgate.replica.store.Identity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FoundingTest {
    @TempDir
    Path root;

    /** Under a lower limit on leases, the same log would give other decisions. */
    @Test
    void neitherAFolderNorTheOtherReplicasTakeAnotherFoundingTopology() throws IOException {
        try (TestCell cell = new TestCell(root, 3, TestCell.PLAIN, 0).startAll()) {
            ClusterConfig right = cell.config(0).founding();
            cell.admit("q", 1);
            cell.awaitAgreement();
            cell.stop(2);
            cell.refound(FoundingTest::withShortLeases);

            assertThatThrownBy(() -> cell.start(2)).hasMessageContainingAll("was founded on", "founding.json");

            cell.empty(2);
            cell.start(2);
            cell.awaitObstacle(2, "founded on another topology");
            cell.stop(2);
            cell.refound(wrong -> right);
            cell.start(2);
            cell.awaitAgreement();
        }
    }

    @Test
    void foldersThatDoNotHoldTheirFoundingRefuseOneThatWouldLoseAnAdmission() throws IOException {
        try (TestCell cell = new TestCell(root, 3, TestCell.PLAIN, 0).startAll()) {
            ClusterConfig right = cell.config(0).founding();
            cell.admit("q", 1);
            cell.awaitAgreement();
            cell.stopAll();

            cell.refound(FoundingTest::withShortLeases);
            for (int replica : List.of(0, 1, 2)) {
                Files.delete(cell.folder(replica).resolve("founding.json"));
                assertThatThrownBy(() -> cell.start(replica)).hasMessageContainingAll("was founded on", "q0");
            }

            cell.refound(wrong -> right);
            cell.startAll().assertKeeps(cell.admitted());
        }
    }

    @Test
    void aBackupOfAnotherClusterThatWasFoundedAlikeIsRefused() throws IOException {
        try (TestCell twin = new TestCell(root.resolve("twin"), 3, TestCell.PLAIN, 0).startAll();
                TestCell cell = new TestCell(root.resolve("real"), 3, TestCell.PLAIN, 0).startAll()) {
            twin.admit("foreign", 1);
            cell.admit("q", 5);
            for (int replica = 0; replica < 3; replica++) {
                for (Path folder : List.of(twin.folder(replica), cell.folder(replica))) {
                    TestCell.awaitTrue(() -> Files.exists(folder.resolve("origin.smile")));
                }
            }
            cell.stop(0);
            cell.empty(0);
            Backup.take(DataFolder.existing(twin.folder(0)), cell.folder(0));

            cell.start(0);

            assertThat(cell.get(0).stopped())
                    .failsWithin(Duration.ofSeconds(60))
                    .withThrowableThat()
                    .withMessageContaining("of another cluster");
            cell.assertKeeps(cell.admitted());

            // One from before feature level 2 has no origin, and is given up for lack of a known stamp.
            cell.stop(0);
            Files.delete(cell.folder(0).resolve("origin.smile"));
            cell.start(0);

            cell.awaitAgreement();
            assertThat(cell.get(0).find("foreign0")).isNull();
        }
    }

    /** If this fails, replicas of two releases would refuse each other in a rolling upgrade. */
    @Test
    void theDigestIsTheSameInEveryRelease() throws IOException {
        ClusterConfig founding = withShortLeases(Samples.charter(3)).foundedAt(FeatureLevel.ONE);

        assertThat(new Founding(new DataFolder(root, Identity.of(founding, "eu")), founding).digest())
                .isEqualTo("64b3f860-1ea6-35ec-900a-2e0667fb76ed");
    }

    private static ClusterConfig withShortLeases(ClusterConfig config) {
        TenantLimit limit = Json.parse("{\"name\": \"*\", \"max_lease_s\": 60}".getBytes(UTF_8), TenantLimit.class);
        Topology topology = config.topology();
        return ClusterConfig.found(
                new Topology(topology.sites(), topology.links(), List.of(limit), null), config.cells());
    }
}
