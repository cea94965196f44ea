package dev.tollgate.testbed.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.analysis.workload.Estates;
import dev.tollgate.deploy.layout.ArchiveChoice;
import dev.tollgate.model.InvalidInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ArchiveMoveTest {
    @TempDir
    Path root;

    @Test
    void anArchiveThatHoldsHistoryIsReplacedOnlyByAWholeCopyWhileNoReplicaRuns() throws Exception {
        Path dir = root.resolve("cluster");
        try (LocalCluster cluster =
                LocalCluster.prepare(dir, Options.of(Estates.builtIn()).withWan(false), Lifetime.ATTACHED)) {
            String prefix = cluster.anyReplicaConfig().founding().clusterId() + "/eu/7/";
            cluster.useArchive(choice("mistyped"));
            cluster.useArchive(choice("old"));
            write("old/" + prefix + "branches/0");
            write("old/" + prefix + "0/segments/one");

            assertThatThrownBy(() -> cluster.useArchive(choice("new"))).isInstanceOf(InvalidInputException.class);
            write("new/" + prefix + "branches/0");
            assertThatThrownBy(() -> cluster.useArchive(choice("new")))
                    .hasMessageContaining("lacks " + prefix + "0/segments/one");
            write("new/" + prefix + "0/segments/one");
            assertThatThrownBy(() -> ArchiveMove.check(new ClusterFolder(dir), cluster.charter(), choice("new"), true))
                    .hasMessageContaining("while replicas run");
            assertThat(cluster.anyReplicaConfig().archive())
                    .isEqualTo(choice("old").setting());

            cluster.useArchive(choice("new"));
            assertThat(cluster.anyReplicaConfig().archive())
                    .isEqualTo(choice("new").setting());
        }
    }

    private ArchiveChoice choice(String folder) {
        return new ArchiveChoice("file://" + root.resolve(folder), null);
    }

    private void write(String path) throws IOException {
        Files.createDirectories(root.resolve(path).getParent());
        Files.writeString(root.resolve(path), "bytes");
    }
}
