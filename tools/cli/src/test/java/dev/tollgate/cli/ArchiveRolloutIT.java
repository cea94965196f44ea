package dev.tollgate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.deploy.ClusterFile.Node;
import dev.tollgate.deploy.layout.ArchiveChoice;
import dev.tollgate.deploy.layout.Resilience;
import dev.tollgate.formats.Documents;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import dev.tollgate.testbed.cluster.LocalCluster;
import dev.tollgate.testbed.cluster.Options;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(900)
class ArchiveRolloutIT {
    @Test
    void replicasAndStandbysRestartOnceForAnArchiveThoughARunWasInterrupted(@TempDir Path folder) throws Exception {
        Topology one = new Topology(List.of(new Site("a", "eu", 10, 10)), List.of());
        Options options =
                new Options(one, 1, 3, null, null, null, false, null, null, Map.of(), new Resilience(null, 1, null));
        ArchiveChoice archive = new ArchiveChoice("file://" + Files.createDirectory(folder.resolve("archive")), null);
        try (LocalCluster cluster = LocalCluster.up(folder.resolve("cluster"), options)) {
            List<Long> first = replicaPids(cluster);
            // As a run leaves it that was interrupted before any restart.
            Documents.write(cluster.dir().resolve(ArchiveChoice.FILE), archive.setting());

            cluster.useArchive(archive);
            List<Long> second = replicaPids(cluster);
            cluster.useArchive(archive);

            assertThat(second).hasSize(4).doesNotContainAnyElementsOf(first);
            assertThat(replicaPids(cluster)).isEqualTo(second);
            assertThat(cluster.anyReplicaConfig().archive()).isEqualTo(archive.setting());
        }
    }

    private static List<Long> replicaPids(LocalCluster cluster) throws IOException {
        return cluster.nodes().nodes().stream()
                .filter(Node::keepsLog)
                .map(Node::pid)
                .toList();
    }
}
