package dev.tollgate.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.tollgate.client.BlockingClient;
import dev.tollgate.client.ClientOptions;
import dev.tollgate.client.Reservation;
import dev.tollgate.client.TollgateClient;
import dev.tollgate.client.TollgateException;
import dev.tollgate.deploy.ClusterFile.Node;
import dev.tollgate.deploy.Folders;
import dev.tollgate.deploy.layout.ArchiveChoice;
import dev.tollgate.formats.Json;
import dev.tollgate.model.Amendment;
import dev.tollgate.model.ArchivedCell;
import dev.tollgate.model.Assignment;
import dev.tollgate.model.CapacityView;
import dev.tollgate.model.CapacityView.CellView;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Event;
import dev.tollgate.model.FenceBasis;
import dev.tollgate.model.Input;
import dev.tollgate.model.Lease;
import dev.tollgate.model.Query;
import dev.tollgate.model.TopologyView;
import dev.tollgate.objects.ObjectStore;
import dev.tollgate.ports.Ports;
import dev.tollgate.replica.store.CellArchive;
import dev.tollgate.testbed.cluster.Lifetime;
import dev.tollgate.testbed.cluster.LocalCluster;
import dev.tollgate.testbed.cluster.Options;
import dev.tollgate.testbed.cluster.Poll;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The only cell of a cluster is lost and restored, and then its new generation too, with every other node. */
@Timeout(900)
class RestoreIT {
    private static final Duration PATIENCE = Duration.ofMinutes(3);
    private static final int GRACE_S = 15;
    private static final HttpClient HTTP =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    @TempDir
    Path folder;

    @Test
    void archivedIdsKeepTheirDecisionsThroughTwoRestores() throws Exception {
        try (LocalCluster cluster = LocalCluster.prepare(
                folder.resolve("cluster"), Options.of(Launch.THREE_SITES).withWan(false), Lifetime.ATTACHED)) {
            cluster.useArchive(new ArchiveChoice(archiveUrl(), null, GRACE_S));
            cluster.start(line -> {});
            try (TollgateClient connected = connect(cluster.nodes().node("a-agent-1"))) {
                BlockingClient client = connected.blocking();
                Decision cancelled = client.cancel("cancelled@a").decision();
                // A lease from before the archive began would be waited for in full.
                awaitUpload(cluster, "all", client);
                Decision admitted =
                        client.submit(mostOfA("held@a").withMaxWaitS(120)).decision();
                assertThat(admitted).isInstanceOf(Decision.Admission.class);
                awaitUpload(cluster, "all", client);
                assertThat(restore("all", "--accept-data-loss").expect(2)).contains("still answer");

                String[] oldReplicas = replicasOf("all", cluster);
                cluster.kill(oldReplicas);
                assertThat(restore("all").expect(0)).contains("Nothing was changed", "first waits 15 s");
                assertThat(restore("all", "--accept-data-loss").expect(0)).contains("Waiting 15 s", "all-2 is up");

                assertThat(client.submit(mostOfA("held@a").withMaxWaitS(120)).decision())
                        .isEqualTo(admitted);
                assertThat(client.submit(mostOfA("cancelled@a")).decision()).isEqualTo(cancelled);
                assertThat(statusOf(() -> client.submit(mostOfA("unknown@a")))).isEqualTo(410);
                Query next = mostOfA(client.newId("next", "a")).withMaxWaitS(120);
                assertThat(next.id()).endsWith("@a:1");
                assertThat(client.submit(next).mayRun()).isTrue();
                assertThat(client.get("held@a").record().lease().state()).isEqualTo(Lease.State.EXPIRED);
                client.complete(next.id(), null);

                // They ignore the gossip of a cell that they have never heard of, so only the archive can tell them.
                cluster.restart(oldReplicas);
                Poll.await(PATIENCE, () -> archived(cluster, "all").stream().anyMatch(Event.Fence.class::isInstance));
                for (String name : oldReplicas) {
                    Node old = cluster.nodes().node(name);
                    Poll.await(PATIENCE, () -> whyUnhealthy(old).contains("restored as another"));
                }

                awaitUpload(cluster, "all-2", client);
                cluster.killAll();
                Folders.delete(cluster.dir().resolve("data"));
                assertThat(restore("all", "--as=other", "--patience=0").expect(2))
                        .contains("all-2 has run since");
                assertThat(restore("all-2", "--accept-data-loss", "--patience=0")
                                .expect(0))
                        .contains("all-3 is up");

                assertThat(client.submit(mostOfA("cancelled@a")).decision()).isEqualTo(cancelled);
                assertThat(client.submit(next).lease().state()).isEqualTo(Lease.State.COMPLETED);
                assertThat(statusOf(() -> client.get("unknown@a:1"))).isEqualTo(410);
                assertThat(restore("all-2", "--accept-data-loss").expect(0)).contains("all-3 is up");
                assertThat(Launch.onCluster(folder, "usage", "--by=tenant", "--patience=180")
                                .expect(0))
                        .contains("finance");
            }
        }
    }

    /** The replicas reach the store through a link, which is then removed. The operator reaches the store, but no node. */
    @Test
    void aCellThatRunsOnOutOfReachHasStoppedItsHolderBeforeItIsRestored() throws Exception {
        Path link = Files.createSymbolicLink(folder.resolve("link"), Files.createDirectory(folder.resolve("archive")));
        try (LocalCluster cluster = LocalCluster.prepare(
                folder.resolve("cluster"), Options.of(Launch.THREE_SITES).withWan(false), Lifetime.ATTACHED)) {
            cluster.useArchive(new ArchiveChoice("file://" + link.resolve("."), null, GRACE_S));
            cluster.start(line -> {});
            Node agent = cluster.nodes().node("a-agent-1");
            try (TollgateClient connected = connect(agent)) {
                connected.blocking().cancel("cancelled@a");
                awaitUpload(cluster, "all", connected.blocking());
                Reservation held =
                        connected.blocking().reserve(mostOfA("held@a").withMaxWaitS(120));
                assertThat(held.mayRun()).isTrue();
                Files.delete(link);

                Launch.tollgate(
                                folder,
                                "cell",
                                "restore",
                                "all",
                                "--accept-data-loss",
                                "--url=http://" + Ports.HOST + ":" + Ports.free(),
                                "--patience=0",
                                "--cluster-id=" + cluster.charter().clusterId(),
                                "--archive=" + archiveUrl(),
                                "--out=join.json")
                        .expect(0);

                assertThat(held.remaining()).isZero();
                assertThat(connected.blocking().capacity().cells().get(0).fenced())
                        .as("the old cell has heard of its restore")
                        .isFalse();
                held.abandon();
            }
        }
    }

    /** The node stands for a second cell, which has lost sight of the first while a third still hears it. */
    @Test
    void aRefusedFenceLeavesTheArchiveAsItWas() throws Exception {
        ClusterConfig charter;
        try (LocalCluster cluster = LocalCluster.prepare(
                folder.resolve("cluster"), Options.of(Launch.THREE_SITES).withWan(false), Lifetime.ATTACHED)) {
            cluster.useArchive(new ArchiveChoice(archiveUrl(), null, GRACE_S));
            cluster.start(line -> {});
            try (TollgateClient connected = connect(cluster.nodes().node("a-agent-1"))) {
                connected.blocking().cancel("cancelled@a");
                awaitUpload(cluster, "all", connected.blocking());
            }
            charter = cluster.charter();
        }
        ClusterConfig twoCells = new Amendment(charter, List.of())
                .assign("other", new Assignment(true, List.of("c"), List.of(), null, null));
        CellView other = new CellView("other", 0, true, null, false, 0, 0, 0, 0, List.of(), List.of());
        List<Path> before = archiveFiles();
        HttpServer node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), Ports.free()), 0);
        answer(node, "/v1/topology", 200, TopologyView.of(twoCells, true, List.of()));
        answer(node, "/v1/capacity", 200, new CapacityView(List.of(), List.of(other), List.of()));
        AtomicBoolean isAdmin = new AtomicBoolean();
        node.createContext("/v1/cells/all/fence", exchange -> {
            if (!isAdmin.get()) {
                reply(exchange, 403, Map.of("detail", "The token lacks admin."));
            } else if (exchange.getRequestMethod().equals("GET")) {
                reply(exchange, 200, new FenceBasis("any"));
            } else {
                reply(exchange, 400, Map.of("detail", "cell is still answering third."));
            }
        });
        node.start();
        try {
            Object[] command = {
                "cell",
                "restore",
                "all",
                "--url=http://" + Ports.HOST + ":" + node.getAddress().getPort(),
                "--archive=" + archiveUrl(),
                "--out=join.json",
                "--accept-data-loss"
            };
            assertThat(Launch.tollgate(folder, command).expect(77)).doesNotContain("Waiting");
            assertThat(archiveFiles()).isEqualTo(before);

            isAdmin.set(true);
            assertThat(Launch.tollgate(folder, command).expect(2)).contains("Waiting", "still answering third");
        } finally {
            node.stop(0);
        }

        assertThat(archiveFiles()).isEqualTo(before);
        assertThat(folder.resolve("join.json")).doesNotExist();
    }

    private static void answer(HttpServer node, String path, int status, Object body) {
        node.createContext(path, exchange -> reply(exchange, status, body));
    }

    private static void reply(HttpExchange exchange, int status, Object body) throws IOException {
        byte[] bytes = Json.bytes(body);
        exchange.sendResponseHeaders(status, bytes.length);
        exchange.getResponseBody().write(bytes);
        exchange.close();
    }

    private List<Path> archiveFiles() throws IOException {
        try (Stream<Path> files = Files.walk(folder.resolve("archive"))) {
            return files.sorted().toList();
        }
    }

    @Test
    void aRepeatKeepsTheFirstRunsEndAndWaitAndFoundsNoCellThatHasRun() throws Exception {
        try (LocalCluster cluster = LocalCluster.prepare(
                folder.resolve("cluster"), Options.of(Launch.THREE_SITES).withWan(false), Lifetime.ATTACHED)) {
            cluster.useArchive(new ArchiveChoice(archiveUrl(), null, GRACE_S));
            cluster.start(line -> {});
            Node agent = cluster.nodes().node("a-agent-1");
            try (TollgateClient connected = connect(agent)) {
                awaitUpload(cluster, "all", connected.blocking());
                String[] oldReplicas = replicasOf("all", cluster);
                cluster.kill(oldReplicas);
                ArchivedCell first = restoreToAFile(agent);

                // They upload their own fence, so the archive grows.
                cluster.restart(oldReplicas);
                Poll.await(PATIENCE, () -> archived(cluster, "all").size() > first.lastSeq());
                cluster.kill(oldReplicas);
                assertThat(restoreToAFile(agent)).isEqualTo(first);

                assertThat(restore("all", "--accept-data-loss").expect(0)).contains("all-2 is up");
                assertThat(Launch.onCluster(folder, "cell", "restore", "all", "--leases-end-in=9", "--accept-data-loss")
                                .expect(2))
                        .contains("Unknown option");

                awaitUpload(cluster, "all-2", connected.blocking());
                cluster.kill(replicasOf("all-2", cluster));
                assertThat(restore("all", "--accept-data-loss").expect(2)).contains("all-2 has run since");

                assertThat(restore("all-2", "--accept-data-loss").expect(0)).contains("all-3 is up");
                assertThat(restore("all", "--accept-data-loss").expect(2)).contains("all-3 answers its IDs");
            }
        }
    }

    /** As for real machines, so no replica is started. */
    private ArchivedCell restoreToAFile(Node asked) throws IOException, InterruptedException {
        Path file = folder.resolve("founding.json");
        Launch.tollgate(
                        folder,
                        "cell",
                        "restore",
                        "all",
                        "--accept-data-loss",
                        "--url=" + asked.url(),
                        "--archive=" + archiveUrl(),
                        "--out=" + file)
                .expect(0);
        TopologyView founding = Json.parseReply(Files.readAllBytes(file), TopologyView.class);
        return new Estate(founding.charter()).restores().get(0).history();
    }

    private Launch restore(String... arguments) throws IOException {
        Stream<String> patience = Stream.of(arguments).anyMatch(one -> one.startsWith("--patience"))
                ? Stream.empty()
                : Stream.of("--patience=180");
        return Launch.onCluster(
                folder,
                Stream.of(Stream.of("cell", "restore"), patience, Stream.of(arguments))
                        .flatMap(words -> words)
                        .toArray());
    }

    private void awaitUpload(LocalCluster cluster, String cell, BlockingClient client)
            throws IOException, InterruptedException {
        int events = client.events(cell, 0).size();
        Poll.await(PATIENCE, () -> archived(cluster, cell).size() >= events);
    }

    private List<Event> archived(LocalCluster cluster, String cell) {
        List<Event> events = new ArrayList<>();
        try (ObjectStore store = ObjectStore.open(archiveUrl(), null)) {
            for (CellArchive archive : CellArchive.find(store, cluster.charter().clusterId(), cell)) {
                while (events.addAll(archive.events(events.size(), 1000))) {}
            }
            return events;
        } catch (IOException mergedMeanwhile) {
            return List.of();
        }
    }

    private String archiveUrl() {
        return "file://" + folder.resolve("archive");
    }

    private static String[] replicasOf(String cell, LocalCluster cluster) throws IOException {
        return cluster.nodes().nodes().stream()
                .filter(node -> node.role().equals("replica") && node.cell().equals(cell))
                .map(Node::name)
                .toArray(String[]::new);
    }

    private static String whyUnhealthy(Node node) {
        HttpRequest health = HttpRequest.newBuilder(URI.create(node.url() + "/health"))
                .timeout(PATIENCE)
                .build();
        return HTTP.sendAsync(health, HttpResponse.BodyHandlers.ofString())
                .handle((reply, fault) -> reply != null && reply.statusCode() == 503 ? reply.body() : "")
                .join();
    }

    private static TollgateClient connect(Node node) {
        return TollgateClient.connect(ClientOptions.of(node.url()).withPatience(PATIENCE));
    }

    private static Query mostOfA(String id) {
        Input input = new Input("", List.of("a"), 0, 90, 0, false, null, List.of("a"));
        return Query.builder(id, 600, List.of(input))
                .tenant("finance")
                .value(1e9)
                .leaseS(600)
                .build();
    }

    private static int statusOf(ThrowingCallable call) {
        return ((TollgateException) catchThrowable(call)).status();
    }
}
