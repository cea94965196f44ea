package dev.tollgate.worker;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.formats.Documents;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import dev.tollgate.ports.Ports;
import dev.tollgate.relay.Relay;
import dev.tollgate.transport.NodeConfig;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class ExpiryTest {
    private interface Start<T> {
        T from(Path config) throws IOException;
    }

    @TempDir
    Path folder;

    @Test
    void aWorkerEndsWhenItsCertificateExpires() throws Exception {
        try (Worker worker = startJustInTime(NodeConfig.Role.WORKER, Worker::start)) {
            assertThatThrownBy(worker.failure()::get).hasMessageContaining("certificate expired");
        }
    }

    @Test
    void aRelayEndsWhenItsCertificateExpires() throws Exception {
        try (Relay relay = startJustInTime(NodeConfig.Role.RELAY, Relay::start)) {
            assertThatThrownBy(relay.failure()::get).hasMessageContaining("certificate expired");
        }
    }

    /** On a busy machine, a short certificate may expire before the start. */
    private <T> T startJustInTime(NodeConfig.Role role, Start<T> start) throws Exception {
        for (int seconds = 2; ; seconds *= 2) {
            Instant expiry = Instant.now().plusSeconds(seconds).truncatedTo(ChronoUnit.SECONDS);
            try {
                return start.from(config(role, expiry));
            } catch (IOException | RuntimeException fault) {
                if (Instant.now().isBefore(expiry)) {
                    throw fault;
                }
            }
        }
    }

    private Path config(NodeConfig.Role role, Instant expiry) throws Exception {
        X509Bundle authority = new CertificateBuilder()
                .subject("CN=authority")
                .setIsCertificateAuthority(true)
                .buildSelfSigned();
        X509Bundle node = new CertificateBuilder()
                .subject("CN=node")
                .notAfter(expiry)
                .addSanIpAddress("127.0.0.1")
                .buildIssuedBy(authority);
        var security = new NodeConfig.Security(
                write("authority.pem", authority.getCertificatePEM()),
                write("node.pem", node.getCertificatePEM()),
                write("node.key", node.getPrivateKeyPEM()),
                "unused");
        var founding = ClusterConfig.found(new Topology(List.of(new Site("a", "r", 1, 8)), List.of()));
        var listen = new NodeConfig.Listen(Ports.freeAddress(), Ports.freeAddress(), null, Ports.freeAddress());
        var relay = role == NodeConfig.Role.RELAY
                ? new NodeConfig.Relay(List.of(), List.of("https://" + Ports.freeAddress()), 1, null)
                : null;
        Path file = folder.resolve("node.json");
        Documents.write(
                file,
                new NodeConfig("n", role, "a", null, null, listen, founding, List.of(), security, relay, null, null));
        return file;
    }

    private String write(String name, String text) throws IOException {
        return Files.writeString(folder.resolve(name), text).toString();
    }
}
