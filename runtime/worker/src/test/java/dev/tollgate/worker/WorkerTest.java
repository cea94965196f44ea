package dev.tollgate.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.tollgate.formats.Documents;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import dev.tollgate.transport.EventLoops;
import dev.tollgate.transport.NodeConfig;
import dev.tollgate.transport.NodeConfig.Role;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class WorkerTest {
    private static final AtomicInteger NEXT_PORT =
            new AtomicInteger(ThreadLocalRandom.current().nextInt(3_000, 9_000));
    private static final Site SITE = new Site("a", "r", 3, 10);
    private static final ClusterConfig FOUNDING = ClusterConfig.found(new Topology(List.of(SITE), List.of()));

    private final HttpClient http = HttpClient.newHttpClient();

    @TempDir
    Path folder;

    @Test
    void itIsLiveAtOnceReadyWhenCountedAndItsServersAreLostWithIt() throws Exception {
        NodeConfig first = config("first");
        NodeConfig second = config("second");
        try (EventLoops loops = new EventLoops();
                Worker staying = start(first)) {
            assertThat(status(first, "/live")).isEqualTo(200);
            assertThat(status(first, "/health")).isEqualTo(503);
            assertThat(status(first, "/v1/capacity")).isEqualTo(404);

            SiteHealth agent = new SiteHealth(loops, null, () -> SITE);
            try (Worker leaving = start(second)) {
                agent.follow(first.withPeers(List.of(peer(first), peer(second))));
                await(() -> agent.healthyMillicores().equals(OptionalLong.of(Long.MAX_VALUE)));
                await(() -> status(first, "/health") == 200);
            }
            await(() -> agent.healthyMillicores().equals(OptionalLong.of(20_000)));
        }
    }

    @Test
    void oneThatCannotStartKeepsNoPort() throws Exception {
        NodeConfig config = config("worker");
        int port = URI.create("http://" + config.listen().http()).getPort();
        try (ServerSocket taken = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            assertThatIOException().isThrownBy(() -> start(config)).withMessageContaining("Cannot listen");
        }
        try (Worker again = start(config)) {
            assertThat(status(config, "/live")).isEqualTo(200);
        }
    }

    private Worker start(NodeConfig config) throws IOException {
        Path file = folder.resolve(config.name() + ".json");
        Documents.write(file, config);
        return Worker.start(file);
    }

    private int status(NodeConfig worker, String path) throws Exception {
        URI url = URI.create("http://" + worker.listen().http() + path);
        return http.send(HttpRequest.newBuilder(url).build(), BodyHandlers.discarding())
                .statusCode();
    }

    private static NodeConfig config(String name) {
        NodeConfig.Listen listen = new NodeConfig.Listen(free(), free(), null, free());
        return new NodeConfig(name, Role.WORKER, "a", null, null, listen, FOUNDING, List.of(), null);
    }

    private static NodeConfig.Peer peer(NodeConfig worker) {
        return new NodeConfig.Peer(
                worker.name(), Role.WORKER, "a", null, worker.listen().mesh(), null, null);
    }

    private static void await(Callable<Boolean> condition) throws Exception {
        while (!condition.call()) {
            Thread.sleep(20);
        }
    }

    /** Below the range from which the system picks, so that no connection takes it before its worker does. */
    /** Ports are taken in turn, since one that has been picked looks free until its worker starts. */
    private static String free() {
        int port = NEXT_PORT.getAndIncrement();
        try (ServerSocket socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            return "127.0.0.1:" + socket.getLocalPort();
        } catch (IOException taken) {
            return free();
        }
    }
}
