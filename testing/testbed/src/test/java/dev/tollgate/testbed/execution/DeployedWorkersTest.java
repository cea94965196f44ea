package dev.tollgate.testbed.execution;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.deploy.Authority;
import dev.tollgate.deploy.Hosts;
import dev.tollgate.deploy.Kit;
import dev.tollgate.deploy.Seat;
import dev.tollgate.deploy.layout.Founding;
import dev.tollgate.ports.Ports;
import dev.tollgate.testbed.cluster.Poll;
import dev.tollgate.transport.ConfigFile;
import dev.tollgate.transport.NodeConfig;
import dev.tollgate.transport.Tls;
import dev.tollgate.worker.Worker;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Workers as {@code configure} sets them up, with a loopback address in place of each machine. */
@EnabledOnOs(OS.LINUX)
class DeployedWorkersTest {
    private final List<Worker> workers = new ArrayList<>();

    @AfterEach
    void stop() {
        workers.forEach(Worker::close);
    }

    @Test
    @Timeout(120)
    void theyServeOnlyTheirPeersTheirAgentsAndTheDriver(@TempDir Path kit) throws Exception {
        List<Seat> seats = seatWorkers(kit);
        for (Seat seat : seats) {
            workers.add(Worker.start(kit.resolve("hosts/" + seat.host() + "/" + seat.name() + ".json")));
        }
        NodeConfig agent = ConfigFile.read(kit.resolve("hosts/127.0.2.3/c-agent-1.json"));
        try (Tls tls = new Tls(Objects.requireNonNull(agent.security()))) {
            Chain.callRoll(agent, tls);
        }
        Seat worker = seats.get(0);
        for (int offset = 1; offset <= 2; offset++) {
            try (Tls ownAgent = tlsOf(kit, "127.0.2.1/a-agent-1");
                    Tls neighbour = tlsOf(kit, "127.0.2.2/b-worker-1");
                    Tls otherAgent = tlsOf(kit, "127.0.2.3/c-agent-1");
                    Tls farWorker = tlsOf(kit, "127.0.2.3/c-worker-1")) {
                assertThat(letsIn(worker, offset, ownAgent, true, ownAgent.keyManager()))
                        .isTrue();
                assertThat(letsIn(worker, offset, neighbour, true, neighbour.keyManager()))
                        .isTrue();
                assertThat(letsIn(worker, offset, ownAgent, false)).isFalse();
                assertThat(letsIn(worker, offset, otherAgent, false, otherAgent.keyManager()))
                        .isFalse();
                assertThat(letsIn(worker, offset, farWorker, false, farWorker.keyManager()))
                        .isFalse();
            }
        }

        try (Driver driver = new Driver(Floor.in(kit, null), 0)) {
            driver.run(Chain.query(10, 0.3, 0.3), Grant.atFullSpeed(Chain.PLACEMENT, () -> Duration.ofSeconds(30)))
                    .join();
            assertThat(driver.figures().bytesMoved()).isEqualTo(Chain.BYTES);
            assertThat(driver.figures().streamsChecked())
                    .as("the part is shared between c's two workers")
                    .isEqualTo(4);
        }
    }

    @Test
    @Timeout(120)
    void aWorkerIsLiveBeforeAnyAgentCountsIt(@TempDir Path kit) throws Exception {
        Seat seat = seatWorkers(kit).get(0);
        workers.add(Worker.start(kit.resolve("hosts/" + seat.host() + "/" + seat.name() + ".json")));
        try (Tls tls = tlsOf(kit, "127.0.2.1/a-agent-1")) {
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, new TrustManager[] {tls.trustManager()}, null);
            HttpClient http = HttpClient.newBuilder().sslContext(context).build();
            for (String page : List.of("live", "health")) {
                HttpRequest request = HttpRequest.newBuilder(
                                URI.create("https://" + seat.host() + ":" + seat.port() + "/" + page))
                        .build();
                assertThat(http.send(request, BodyHandlers.discarding()).statusCode())
                        .isEqualTo(page.equals("live") ? 200 : 503);
            }
        }
    }

    /** The query's streams last far longer than the nodes need to see new files. */
    @Test
    @Timeout(180)
    void aRunningQueryOutlastsTheRemovalOfTheAuthorityThatItBeganUnder(@TempDir Path kit) throws Exception {
        seatWorkers(kit);
        Authority.Identity next = Authority.create().identity();
        Files.writeString(kit.resolve("authority.pem"), next.certificate(), StandardOpenOption.APPEND);
        startCounted(kit);

        try (Driver driver = new Driver(Floor.in(kit, null), 0)) {
            CompletableFuture<?> work = driver.run(
                    Chain.query(10, 25, 1), Grant.atFullSpeed(Chain.PLACEMENT, () -> Duration.ofSeconds(60)));
            letStreamsMove(driver);
            Files.writeString(kit.resolve("authority.key"), next.key());
            List<Seat> seats = seatWorkers(kit);
            for (Seat seat : seats) {
                Poll.await(Duration.ofSeconds(60), () -> showsCertificateOf(next, seat));
            }
            letStreamsMove(driver);
            Files.writeString(kit.resolve("authority.pem"), next.certificate());
            seatWorkers(kit);

            work.join();
            assertThat(driver.figures().bytesMoved()).isEqualTo(3 * Chain.BYTES);
            assertThat(driver.figures().passed()).isTrue();
        }
    }

    /** The other workers see the streams break long before the driver stops waiting for this one. */
    @Test
    @Timeout(120)
    void aQueryWhoseWorkerDiesSaysSo(@TempDir Path kit) throws Exception {
        List<Path> files = startCounted(kit);
        try (Driver driver = new Driver(Floor.in(kit, null), 0)) {
            CompletableFuture<?> work =
                    driver.run(Chain.query(10, 600, 1), Grant.atFullSpeed(Chain.PLACEMENT, () -> Duration.ofHours(1)));
            letStreamsMove(driver);
            for (int index = 0; index < files.size(); index++) {
                if (files.get(index).getFileName().toString().startsWith("a-")) {
                    workers.get(index).close();
                }
            }

            assertLostAWorker(work);
        }
    }

    @Test
    @Timeout(120)
    void aWorkerThatRestartsIsNotTakenForOneThatLostItsConnection(@TempDir Path kit) throws Exception {
        List<Path> files = startCounted(kit);
        try (Driver driver = new Driver(Floor.in(kit, null), 0)) {
            CompletableFuture<?> work = driver.run(
                    Chain.query(10, 600, 600), Grant.atFullSpeed(Chain.PLACEMENT, () -> Duration.ofHours(1)));
            for (int index = 0; index < files.size(); index++) {
                workers.get(index).close();
                workers.set(index, Worker.start(files.get(index)));
            }

            assertLostAWorker(work);
        }
    }

    private static void assertLostAWorker(CompletableFuture<?> work) {
        assertThat(work)
                .failsWithin(Duration.ofSeconds(60))
                .withThrowableThat()
                .withMessageContaining("a worker was lost");
    }

    /** Running streams have moved some bytes once a later query on the same route has finished. */
    private static void letStreamsMove(Driver driver) {
        driver.run(Chain.query(1, 3, 0.1), Grant.atFullSpeed(Chain.PLACEMENT, () -> Duration.ofSeconds(60)))
                .join();
    }

    private static boolean showsCertificateOf(Authority.Identity authority, Seat seat) throws IOException {
        try {
            KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
            store.load(null, null);
            store.setCertificateEntry(
                    "authority",
                    CertificateFactory.getInstance("X.509")
                            .generateCertificate(new ByteArrayInputStream(
                                    authority.certificate().getBytes(UTF_8))));
            TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
            trust.init(store);
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, trust.getTrustManagers(), null);
            try (SSLSocket socket = (SSLSocket) context.getSocketFactory().createSocket(seat.host(), seat.port())) {
                socket.startHandshake();
                return true;
            }
        } catch (SSLException | SocketException other) {
            return false;
        } catch (GeneralSecurityException fault) {
            throw new IOException(fault);
        }
    }

    /** Returns the workers' files, once those of c know their cores. */
    private List<Path> startCounted(Path kit) throws Exception {
        seatWorkers(kit);
        List<Path> files;
        try (Stream<Path> all = Files.walk(kit.resolve("hosts"))) {
            files = all.filter(file -> file.toString().matches(".*-worker-[0-9]+[.]json"))
                    .toList();
        }
        for (Path file : files) {
            workers.add(Worker.start(file));
        }
        try (Tls tls = tlsOf(kit, "127.0.2.3/c-agent-1")) {
            Chain.callRoll(ConfigFile.read(kit.resolve("hosts/127.0.2.3/c-agent-1.json")), tls);
        }
        return files;
    }

    private static List<Seat> seatWorkers(Path kit) throws Exception {
        Hosts hosts = new Hosts(
                Map.of("a", List.of("127.0.2.1"), "b", List.of("127.0.2.2"), "c", List.of("127.0.2.3")),
                Map.of(),
                null);
        Integer port = Files.exists(kit.resolve("authority.pem")) ? null : Ports.freeRange(12);
        return Kit.write(kit, new Kit.Order(Chain.TOPOLOGY, hosts, Founding.DEFAULT, 6, port, null, null))
                .toStart()
                .stream()
                .filter(seat -> seat.member().carriesData())
                .toList();
    }

    private static Tls tlsOf(Path kit, String node) throws IOException {
        return new Tls(Objects.requireNonNull(
                ConfigFile.read(kit.resolve("hosts/" + node + ".json")).security()));
    }

    /** A worker says nothing until it is spoken to, so a connection that it keeps is silent. */
    private static boolean letsIn(Seat seat, int portOffset, Tls trusted, boolean expected, KeyManager... keys)
            throws Exception {
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(keys, new TrustManager[] {trusted.trustManager()}, null);
        try (Socket socket = context.getSocketFactory().createSocket(seat.host(), seat.port() + portOffset)) {
            socket.getOutputStream().write(0);
            socket.setSoTimeout(expected ? 300 : 30_000);
            return socket.getInputStream().read() >= 0;
        } catch (SocketTimeoutException kept) {
            return true;
        } catch (IOException refused) {
            return false;
        }
    }
}
