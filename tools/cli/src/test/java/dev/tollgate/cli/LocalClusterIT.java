package dev.tollgate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.client.BlockingClient;
import dev.tollgate.client.ClientOptions;
import dev.tollgate.client.TollgateClient;
import dev.tollgate.deploy.ClusterFile;
import dev.tollgate.deploy.Target;
import dev.tollgate.formats.Documents;
import dev.tollgate.model.CapacityView.ResourceView;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Input;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryRecord;
import dev.tollgate.testbed.cluster.LocalCluster;
import dev.tollgate.testbed.cluster.Poll;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The commands up, down, restart and wan, on real processes. */
@Timeout(300)
class LocalClusterIT {
    @TempDir
    Path folder;

    private Path dir;

    @BeforeEach
    void writeTopology() throws IOException {
        dir = folder.resolve("my cluster");
        Documents.write(folder.resolve("topology.json"), Launch.THREE_SITES);
    }

    @AfterEach
    void killWhatIsLeft() throws IOException {
        if (Files.exists(dir)) {
            LocalCluster.open(dir).close();
        }
    }

    @Test
    void killingEveryProcessChangesNoDecisionAndLosesNoReservation() throws Exception {
        up().expect(0);
        List<Query> queries =
                IntStream.range(0, 40).mapToObj(LocalClusterIT::query).toList();
        List<QueryRecord> before;
        Map<String, Long> reserved;
        try (BlockingClient client = connect()) {
            before = queries.stream().map(client::submit).toList();
            client.complete(queries.get(0).id(), null);
            reserved = reserved(client);
        }
        assertThat(before.get(0).mayRun()).as("the first query after up").isTrue();
        assertThat(before).anyMatch(record -> record.decision() instanceof Decision.Rejection);

        LocalCluster.open(dir).killAll();
        up().expect(0);

        try (BlockingClient client = connect()) {
            assertThat(reserved(client)).isEqualTo(reserved).containsKey("a");
            for (int i = 0; i < queries.size(); i++) {
                QueryRecord after = client.submit(queries.get(i));
                assertThat(after.decision()).isEqualTo(before.get(i).decision());
                assertThat(after.mayRun()).isEqualTo(i > 0 && before.get(i).mayRun());
            }
            queries.forEach(query -> client.cancel(query.id()));
            assertThat(reserved(client)).isEmpty();
        }
    }

    @Test
    void aFirstStartAsksForNoElectionThatRatisWouldRefuse() throws Exception {
        up().expect(0);
        LocalCluster cluster = LocalCluster.open(dir);
        StringBuilder logs = new StringBuilder();
        for (var node : cluster.nodes().serving()) {
            logs.append(Files.readString(cluster.log(node.name())));
        }
        assertThat(logs).contains("Leading in epoch").doesNotContain("refused StartLeaderElectionRequest");
    }

    @Test
    void theCommandsTouchOnlyWhatTheyName() throws Exception {
        up().expect(0);
        LocalCluster cluster = LocalCluster.open(dir);
        ClusterFile first = cluster.nodes();
        assertThat(command("restart", "a-agent-1").expect(2)).contains("still running");
        assertThat(command("wan", "cut-link", "a>z").expect(2)).contains("no link 'a>z'");
        assertThat(command("wan", "cut-link", "a>b").expect(0)).contains("a>b");
        assertThat(command("wan", "heal").expect(0)).contains("Nothing is cut");

        cluster.kill("a-agent-1", "b-agent-1");
        command("restart", "a-agent-1").expect(0);
        assertThat(cluster.nodes().node("a-agent-1").url())
                .isEqualTo(first.node("a-agent-1").url());
        assertThat(cluster.running("a-agent-1")).isTrue();
        assertThat(cluster.running("b-agent-1")).isFalse();
        assertThat(up().expect(0)).contains("Started 1 of 7");

        addASite(cluster);

        cluster.kill("c-agent-1");
        Process stranger = new ProcessBuilder("sleep", "300").start();
        try {
            Path file = dir.resolve("cluster.json");
            String pid = "\"pid\" : ";
            Files.writeString(
                    file,
                    Files.readString(file)
                            .replace(pid + first.node("c-agent-1").pid() + ",", pid + stranger.pid() + ","));
            assertThat(cluster.nodes().node("c-agent-1").pid()).isEqualTo(stranger.pid());
            cluster.pause("all-replica-1");
            assertThat(command("down").expect(0)).contains("Stopped 7");
            assertThat(stranger.isAlive()).as("a process that reuses a pid").isTrue();
        } finally {
            stranger.destroy();
        }
        assertThat(processesIn(folder)).isEmpty();
    }

    @Test
    void anInterruptedUpLeavesNoProcess() throws Exception {
        try (Launch up = up()) {
            up.awaitOutput("Started");
            assertThat(processesIn(folder)).hasSizeGreaterThanOrEqualTo(7);
            up.process.destroy(); // The JVM treats SIGTERM as it does Ctrl-C, which a background job would ignore.
            up.expect(143);
        }
        assertThat(processesIn(folder)).isEmpty();
    }

    @Test
    void aNodeThatCannotStartFailsUpAndLeavesNoProcess() throws Exception {
        Files.createDirectories(dir.resolve("logs/c-agent-1.log"));
        assertThat(up().expect(1)).contains("c-agent-1");
        assertThat(processesIn(folder)).isEmpty();
    }

    @Test
    void anInterruptedDemoLeavesNoProcessAndNoFolder() throws Exception {
        try (Launch demo = Launch.tollgate(folder, "demo")) {
            demo.awaitOutput("Started");
            demo.process.destroy();
            demo.expect(143);
        }
        assertThat(processesIn(folder)).isEmpty();
        assertThat(folder).isDirectoryNotContaining("glob:**/tollgate-demo*");
    }

    @Test
    void aKilledDemoTakesItsNodesWithIt() throws Exception {
        try (Launch demo = Launch.tollgate(folder, "demo")) {
            demo.awaitOutput("Started");
            assertThat(processesIn(folder)).hasSizeGreaterThan(20);
            demo.process.destroyForcibly();
        }
        Poll.await(Duration.ofMinutes(1), () -> processesIn(folder).isEmpty());
        assertThat(processesIn(folder)).isEmpty();
    }

    private void addASite(LocalCluster cluster) throws Exception {
        Documents.write(folder.resolve("topology.json"), Launch.FOUR_SITES);
        assertThat(up().expect(2)).contains("--extend");
        assertThat(command("up", "--topology=topology.json", "--extend").expect(0))
                .contains("Started 1 of 8");
        try (TollgateClient client = TollgateClient.connect(
                ClientOptions.of(cluster.nodes().node("d-agent-1").url()))) {
            client.request("PUT", "/v1/topology?base_version=1", Launch.FOUR_SITES, Map.class)
                    .get();
            assertThat(client.submit(Launch.queryFrom("d", "new@a")).get().mayRun())
                    .isTrue();
        }
    }

    private Launch up() throws IOException {
        return Launch.tollgate(folder, "up", "--topology", "topology.json", "--dir", dir);
    }

    private Launch command(String name, String... rest) throws IOException {
        return Launch.tollgate(
                folder,
                Stream.concat(Stream.of(name, "--dir", dir), Stream.of(rest)).toArray());
    }

    private BlockingClient connect() throws IOException {
        return TollgateClient.connect(ClientOptions.of(Target.urls(Target.of(ClusterFile.read(dir)))))
                .blocking();
    }

    private static Query query(int number) {
        return Query.of("q" + number + "@a", 600, List.of(Input.of(List.of("a"), 5, 10)))
                .withLeaseS(600);
    }

    private static Map<String, Long> reserved(BlockingClient client) {
        return client.capacity().resources().stream()
                .filter(resource -> resource.reserved() > 0)
                .collect(Collectors.toMap(ResourceView::name, ResourceView::reserved));
    }

    private static List<String> processesIn(Path folder) {
        return ProcessHandle.allProcesses()
                .map(process -> process.info().commandLine().orElse(""))
                .filter(line -> line.contains(folder.toString()))
                .toList();
    }
}
