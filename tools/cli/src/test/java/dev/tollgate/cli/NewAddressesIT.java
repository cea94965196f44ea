package dev.tollgate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.client.BlockingClient;
import dev.tollgate.client.ClientOptions;
import dev.tollgate.client.TollgateClient;
import dev.tollgate.deploy.ClusterFile;
import dev.tollgate.deploy.Folders;
import dev.tollgate.formats.Documents;
import dev.tollgate.model.Decision;
import dev.tollgate.ports.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Two replicas come back under their names at new addresses, as pods do. Only the third replica can lead. */
@EnabledOnOs(OS.LINUX)
class NewAddressesIT {
    @TempDir
    Path folder;

    private final Map<String, Launch> nodes = new HashMap<>();

    @AfterEach
    void stopNodes() throws InterruptedException {
        for (Launch node : nodes.values()) {
            node.process.destroyForcibly().waitFor();
        }
    }

    @Test
    @Timeout(400)
    void theThirdFindsThemHoweverLongTheJdkWouldKeepTheOldAddresses() throws Exception {
        Documents.write(folder.resolve("topology.json"), Launch.THREE_SITES);
        Files.writeString(
                folder.resolve("hosts.yaml"), "reroutes: false\nsites: {a: [127.0.2.1], b: [b.test], c: [c.test]}");
        Launch.tollgate(
                        folder,
                        "configure",
                        "--topology=topology.json",
                        "--hosts=hosts.yaml",
                        "--out=kit",
                        "--port=" + Ports.freeRange(6),
                        "--data-dir=" + folder.resolve("data"))
                .expect(0);
        Files.writeString(folder.resolve("names"), "127.0.2.2 b.test\n127.0.2.3 c.test\n");
        start("127.0.2.1", "a-agent-1");
        start("127.0.2.1", "all-replica-2");
        start("b.test", "all-replica-1");
        start("c.test", "all-replica-3");
        decide("first");
        nodes.remove("all-replica-3").process.destroyForcibly().waitFor();
        Decision second = decide("second");
        nodes.remove("all-replica-1").process.destroyForcibly().waitFor();
        Folders.delete(folder.resolve("data/all-replica-1"));

        Files.writeString(folder.resolve("names"), "127.0.2.4 b.test\n127.0.2.5 c.test\n");
        start("b.test", "all-replica-1");
        start("c.test", "all-replica-3");

        assertThat(decide("third").id()).isEqualTo("third");
        assertThat(decide("second")).isEqualTo(second);
    }

    private void start(String host, String node) throws IOException {
        // A named host listens on every address, and these share one machine.
        Path config = folder.resolve("kit/hosts/" + host + "/" + node + ".json");
        Files.writeString(config, Files.readString(config).replace("0.0.0.0", host));
        Stream<String> options =
                Stream.of("env", "JAVA_TOOL_OPTIONS=-Djdk.net.hosts.file=names -Dsun.net.inetaddr.ttl=3600");
        Stream<Object> command = Launch.command("node", "--config", config);
        nodes.put(node, new Launch(folder, Stream.concat(options, command)));
    }

    private Decision decide(String id) throws IOException {
        Path kit = folder.resolve("kit");
        ClientOptions options = ClientOptions.of(
                        ClusterFile.read(kit).node("a-agent-1").url())
                .withToken(Files.readString(kit.resolve("operator.token")))
                .withAuthority(kit.resolve("authority.pem"))
                .withPatience(Duration.ofMinutes(2));
        try (BlockingClient client = TollgateClient.connect(options).blocking()) {
            return client.submit(Launch.queryFrom("a", id)).decision();
        }
    }
}
