package dev.tollgate.testbed.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.deploy.ClusterFile;
import dev.tollgate.deploy.ClusterFile.Node;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProcessesTest {
    @Test
    void aNodeWhosePidFromBeforeARebootHasGoneToAnotherNodeIsNotRunning(@TempDir Path root) throws Exception {
        ClusterFolder folder = new ClusterFolder(root);
        Node first = new Node("first", "agent", "s", "", Node.NO_PID, "", "");
        ClusterFolder.replace(folder.clusterFile(), new ClusterFile(List.of(first)));
        Processes processes = new Processes(folder, "test");
        processes.setLauncher("first", List.of("sh", "-c", "exec sleep 600"));
        Node started = first.withPid(processes.start(first, Lifetime.ATTACHED));
        try {
            assertThat(processes.running(started)).isTrue();
            assertThat(processes.running(new Node("second", "agent", "s", "", started.pid(), "", "")))
                    .isFalse();
        } finally {
            processes.kill(List.of(started));
        }
    }
}
