package dev.tollgate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.client.BlockingClient;
import dev.tollgate.client.ClientOptions;
import dev.tollgate.client.TollgateClient;
import dev.tollgate.deploy.ClusterFile;
import dev.tollgate.deploy.Folders;
import dev.tollgate.formats.Documents;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Topology;
import dev.tollgate.ports.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** The steps of docs/deployment.md, with TLS and tokens, and a loopback address in place of each machine. */
@EnabledOnOs(OS.LINUX)
class DeploymentIT {
    @TempDir
    Path folder;

    private final Map<String, Launch> nodes = new HashMap<>();
    private final int port = Ports.freeRange(6);

    DeploymentIT() throws IOException {}

    @AfterEach
    void stopNodes() throws InterruptedException {
        for (Launch node : nodes.values()) {
            node.process.destroyForcibly().waitFor();
        }
    }

    @Test
    @Timeout(400)
    void aHostIsReplacedAndASiteAddedWhileTheClusterRuns() throws Exception {
        configure(Launch.THREE_SITES, "{a: [127.0.1.1], b: [127.0.1.2], c: [127.0.1.3]}");
        Decision first = decide("first@a", "c");
        assertThat(first).isInstanceOf(Decision.Admission.class);

        List<String> started =
                configure(Launch.FOUR_SITES, "{a: [127.0.1.1], b: [127.0.1.4], c: [127.0.1.3], d: [127.0.1.5]}");
        assertThat(started).containsExactly("all-replica-1", "b-agent-1", "d-agent-1");
        try (TollgateClient admin = connect("admin.token", "all-replica-1")) {
            admin.request("GET", "/health", null, Map.class).get();
            admin.request("PUT", "/v1/topology?base_version=1", Launch.FOUR_SITES, Map.class)
                    .get();
        }
        nodes.get("all-replica-2").process.destroyForcibly().waitFor();

        assertThat(decide("first@a", "c")).isEqualTo(first);
        Decision second = decide("second@a", "d");
        assertThat(((Decision.Admission) second).placement().reserved().kbps()).containsKey("d>c");
    }

    /** Carries out the steps that the command prints, and returns the nodes that it started. */
    private List<String> configure(Topology topology, String hosts) throws Exception {
        Documents.write(folder.resolve("topology.json"), topology);
        Files.writeString(folder.resolve("hosts.yaml"), "sites: " + hosts);
        List<String[]> steps = Launch.tollgate(
                        folder,
                        "configure",
                        "--topology=topology.json",
                        "--hosts=hosts.yaml",
                        "--out=kit",
                        "--port=" + port,
                        "--data-dir=" + folder.resolve("data"))
                .expect(0)
                .lines()
                .map(line -> line.split(" +"))
                .toList();
        for (String[] step : steps) {
            if (step[0].equals("stop")) {
                nodes.remove(step[2]).process.destroyForcibly().waitFor();
                Folders.delete(folder.resolve("data").resolve(step[2]));
            } else if (step[0].equals("start")) {
                nodes.put(
                        step[2],
                        Launch.tollgate(folder, "node", "--config", "kit/hosts/" + step[1] + "/" + step[2] + ".json"));
            }
        }
        return steps.stream()
                .filter(step -> step[0].equals("start"))
                .map(step -> step[2])
                .toList();
    }

    private Decision decide(String id, String site) throws IOException {
        try (BlockingClient client = connect("operator.token", "a-agent-1").blocking()) {
            return client.submit(Launch.queryFrom(site, id)).decision();
        }
    }

    private TollgateClient connect(String token, String node) throws IOException {
        Path kit = folder.resolve("kit");
        return TollgateClient.connect(
                ClientOptions.of(ClusterFile.read(kit).node(node).url())
                        .withToken(Files.readString(kit.resolve(token)))
                        .withAuthority(kit.resolve("authority.pem"))
                        .withPatience(Duration.ofMinutes(2)));
    }
}
