package dev.tollgate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.client.BlockingClient;
import dev.tollgate.client.ClientOptions;
import dev.tollgate.client.TollgateClient;
import dev.tollgate.deploy.Folders;
import dev.tollgate.formats.Documents;
import dev.tollgate.model.Decision;
import dev.tollgate.testbed.cluster.LocalCluster;
import dev.tollgate.testbed.cluster.Poll;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A running cell's replicas move and grow, by one command each, and are replaced by none. */
@Timeout(300)
class ReplicaChangeIT {
    @TempDir
    Path folder;

    @AfterEach
    void killWhatIsLeft() throws IOException {
        LocalCluster.open(folder.resolve("cluster")).close();
    }

    @Test
    void aDeadSitesReplicaMovesAndTheCellGrowsToOutliveItsOtherFounders() throws Exception {
        Documents.write(folder.resolve("topology.json"), Launch.FOUR_SITES);
        Launch.onCluster(folder, "up", "--topology=topology.json", "--replica-sites=all=a,b,c")
                .expect(0);
        LocalCluster cluster = LocalCluster.open(folder.resolve("cluster"));
        long untouched = cluster.nodes().node("all-replica-1").pid();
        Decision first = decide(cluster, "first@a");

        cluster.kill("all-replica-2");
        Folders.delete(Path.of(cluster.nodes().node("all-replica-2").dataDir()));
        Launch.onCluster(folder, "up", "--replica-sites=all=a,c,d").expect(0);
        assertThat(cluster.nodes().node("all-replica-2").site()).isEqualTo("d");

        Launch.onCluster(folder, "up", "--replicas=5").expect(0);
        assertThat(cluster.nodes().node("all-replica-1").pid()).isEqualTo(untouched);

        cluster.kill("all-replica-1", "all-replica-3");
        assertThat(decide(cluster, "first@a")).isEqualTo(first);
        assertThat(decide(cluster, "second@a")).isInstanceOf(Decision.Admission.class);
    }

    @Test
    void aStandbyIsAddedAndTakesADeadLeadersPlaceWithNoFurtherCommand() throws Exception {
        Documents.write(folder.resolve("topology.json"), Launch.FOUR_SITES);
        Launch.onCluster(folder, "up", "--topology=topology.json", "--wan=off").expect(0);
        LocalCluster cluster = LocalCluster.open(folder.resolve("cluster"));
        Decision first = decide(cluster, "first@a");
        Launch.onCluster(folder, "up", "--standbys=1").expect(0);
        assertThat(cluster.nodes().node("all-standby-1").role()).isEqualTo("standby");
        Launch.onCluster(folder, "up", "--replace-after=10").expect(0);

        cluster.kill("all-replica-1");
        Poll.await(
                Duration.ofMinutes(3),
                () -> cluster.nodes().node("all-standby-1").role().equals("replica"));
        assertThat(cluster.nodes().node("all-replica-1").role()).isEqualTo("replaced");
        cluster.awaitReady(List.of(cluster.nodes().node("all-standby-1")));
        Decision second = decide(cluster, "second@a");

        String[] rest = {"all-replica-2", "all-replica-3", "all-standby-1", "a-agent-1"};
        cluster.kill(rest);
        cluster.restart(rest);
        assertThat(decide(cluster, "first@a")).isEqualTo(first);
        assertThat(decide(cluster, "second@a")).isEqualTo(second);
    }

    private static Decision decide(LocalCluster cluster, String id) throws IOException {
        ClientOptions options =
                ClientOptions.of(cluster.nodes().node("a-agent-1").url());
        try (BlockingClient client = TollgateClient.connect(options.withPatience(Duration.ofMinutes(2)))
                .blocking()) {
            return client.submit(Launch.queryFrom("c", id)).decision();
        }
    }
}
